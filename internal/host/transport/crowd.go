package transport

import (
	"context"
	"time"
)

// Crowd is how many phones can look for a server at the usual pace. The phones of a larger site slow down, or their
// attempts alone would keep its server from answering.
const Crowd = 2000

type phonesKey struct{}

// Among tells a Dialer how many phones may be dialling at once.
func Among(ctx context.Context, phones int) context.Context {
	return context.WithValue(ctx, phonesKey{}, phones)
}

// Pace stretches the time between attempts to suit the site.
func Pace(ctx context.Context, usual time.Duration) time.Duration {
	phones, _ := ctx.Value(phonesKey{}).(int)
	return usual * time.Duration(max(phones, Crowd)) / Crowd
}

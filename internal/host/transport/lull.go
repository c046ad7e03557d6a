package transport

import (
	"context"
	"time"
)

// A Lull is a longer gap between a phone's attempts to reach a server, for when nobody is waiting on that phone.
//
// If every phone found a new server at once, their handshakes would share the channel and all end together, seconds
// later. With lulls they arrive in a stream, and one that staff have just written on gets through straight away.
type Lull struct {
	Gap     time.Duration
	Written <-chan struct{} // closed at the next write, which ends the lull; it may be nil
}

type lullKey struct{}

// WithLulls gives a Dialer a function to consult after each attempt.
func WithLulls(ctx context.Context, next func() Lull) context.Context {
	return context.WithValue(ctx, lullKey{}, next)
}

// NextLull is the lull that begins now. It is zero if there is none.
func NextLull(ctx context.Context) Lull {
	if next, ok := ctx.Value(lullKey{}).(func() Lull); ok {
		return next()
	}
	return Lull{}
}

package transport

import "context"

type answeredKey struct{}

// OnAnswer asks a Dialer to call f as soon as something answers at the address, before any handshake. That tells a
// device that is slow to reach from one that is gone. The handshake begins when f returns.
func OnAnswer(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, answeredKey{}, f)
}

// Answered is how a Dialer does that.
func Answered(ctx context.Context) {
	if f, ok := ctx.Value(answeredKey{}).(func()); ok {
		f()
	}
}

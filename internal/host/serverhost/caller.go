package serverhost

import (
	"cmp"
	"context"

	"lifeboat/internal/core/server"
)

// commandLine is what the access log calls whoever runs commands on the server's own machine.
const commandLine = "command line"

type callerKey struct{}

// WithCaller has the access log put whatever is done with a context under a name.
func WithCaller(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, callerKey{}, name)
}

// forCaller runs f on behalf of a context's caller.
func forCaller(ctx context.Context, f func(*server.Server)) func(*server.Server) {
	return func(s *server.Server) { s.OnBehalfOf(callerOf(ctx), f) }
}

func callerOf(ctx context.Context) string {
	name, _ := ctx.Value(callerKey{}).(string)
	return cmp.Or(name, commandLine)
}

package control

import (
	"context"
	"errors"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/cases"
)

// A command waits this long for a server that is about to be able to answer it.
const (
	patience   = 10 * time.Second
	retryEvery = 50 * time.Millisecond
)

// A Backend is the server that commands are about.
type Backend interface {
	// Do calls f with the server to itself, and returns once all that f saw or did is durable.
	Do(ctx context.Context, f func(*server.Server)) error
	// Peek is Do without the wait for the disk.
	Peek(ctx context.Context, f func(*server.Server)) error
	Role() serverhost.Role
}

// handlers is the server's side of each command.
type handlers struct {
	dir      string
	backend  Backend
	patients *cases.Index
}

// query returns what f makes of the server, once that is durable.
func query[T any](ctx context.Context, backend Backend, f func(*server.Server) T) (result T, err error) {
	err = backend.Do(ctx, func(s *server.Server) { result = f(s) })
	return result, err
}

// change makes a durable change, waiting if need be for the server to open its term.
func change(ctx context.Context, backend Backend, f func(*server.Server) error) (struct{}, error) {
	return struct{}{}, retry(ctx, func() error {
		refusal, err := query(ctx, backend, f)
		return errors.Join(err, refusal)
	})
}

// retry calls f until it ends in something other than an error that passes by itself.
func retry(ctx context.Context, f func() error) error {
	for began := time.Now(); ; {
		err := f()
		passing := errors.Is(err, server.ErrNotStamping) || errors.Is(err, ledger.ErrStale)
		if !passing || time.Since(began) > patience || !wake.After(ctx, retryEvery) {
			return err
		}
	}
}

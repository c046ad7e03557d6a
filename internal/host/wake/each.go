package wake

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// Each calls f for every item, in order and so many at a time, and waits for them all.
// The first error ends the context that the others are given, and is returned.
func Each[T any](ctx context.Context, items []T, atOnce int, f func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error { return f(ctx, item) })
	}
	return group.Wait()
}

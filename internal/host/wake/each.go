package wake

import (
	"context"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/model/contain"
)

// Each calls f for every item, in order and so many at a time, and waits for them all.
// The first error ends the context that the others are given, and is returned. A panic counts as one.
func Each[T any](ctx context.Context, items []T, atOnce int, f func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() (err error) {
			defer contain.Panic(&err)
			return f(ctx, item)
		})
	}
	return group.Wait()
}

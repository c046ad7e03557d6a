// Package grow gives a server a history of months in a few minutes.
//
// Package history plays each write through real phones, which is too slow for tens of millions. This package stamps the
// generator's writes itself, and has the product's own code compress and seal them as pages. The result is what a server
// would hold after such a mission: a new term for each day's power cut, a new boot of each app every day, and a roster on
// which every member of staff was enrolled and later retired.
package grow

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
)

// A Mission is a past to be grown.
type Mission struct {
	Source   workload.Source // its phones are posts, each held by one member of staff after another
	Epoch    drilltime.Epoch // when the source's time is zero
	Posts    int
	Wards    int
	PageSize int
	// Stamped, if it is set, is shown each write with its entry, in order. The write has the number of its author in place
	// of the post. Authors are numbered from Posts up, so that those who come after the mission can have the numbers of their posts.
	Stamped func(workload.Event, *event.Entry)
}

// Grow adds a mission to the folder of a server that has opened its site's first term, and has stamped nothing.
// The site must have been founded before the mission's first write. All of its staff have retired by the end.
func Grow(ctx context.Context, server *folder.Server, m Mission) error {
	secret := server.Identity.Server.Secret
	sealed := make(chan chan []run.Run, runtime.GOMAXPROCS(0)) // the pages in order, each of which may still be being sealed
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(sealed)
		s := newStamper(m, roster.Load(server.Store, server.Identity.Server.Site), server.Identity.Server)
		return s.stampAll(ctx, func(page []event.Entry) {
			runs := make(chan []run.Run, 1)
			signer := run.Signer{Term: page[0].Position.Term, Secret: secret, HoldsApart: true}
			select {
			case sealed <- runs:
				go func() { runs <- signer.SealAll(page, run.Page, codec.Best) }()
			case <-ctx.Done():
			}
		})
	})
	group.Go(func() error {
		stored := runstore.Open(server.Store)
		for runs := range sealed {
			for _, r := range <-runs {
				if _, _, err := stored.Add(r); err != nil {
					return err
				}
			}
			if err := server.Store.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

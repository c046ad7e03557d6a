package cases

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/host/wake"
)

const (
	// restFactor keeps a client that polls during a rebuild, when every chart changes all the time, to a tenth of the time.
	restFactor = 9
	// mostTries is how often a read starts again because files changed under it, or were damaged.
	mostTries = 5
	// betweenLooks is the pause of a read that waits for pages to be decoded.
	betweenLooks = 50 * time.Millisecond
)

// Progress says how many charts have been read, of those that are due. As an error, it says that they have not all been.
type Progress struct {
	Read int `json:"read"`
	Of   int `json:"of"`
}

func (p Progress) Error() string {
	return fmt.Sprintf("the server has read %d of %d charts; ask again", p.Read, p.Of)
}

// A reading is a follower's items at one moment of the site.
type reading struct {
	*moment
	stored   *sorted.Snapshot
	progress Progress
}

// A patience says how long a reader waits for charts that are due. The zero value waits for them all.
type patience struct {
	until time.Time
	// willDo takes the items as they are when the time is up. Without it, the read then fails with a Progress.
	willDo bool
}

// read brings the follower up to date, and calls use with its items. If use finds that the items are damaged, or that
// the history's files have changed, it is called again.
func (f *follower) read(ctx context.Context, wait patience, use func(*reading) error) error {
	for failures := 0; ; {
		r, err := f.advance(ctx, wait)
		if r != nil {
			err = f.use(ctx, r, use)
		}
		if errors.Is(err, errDecoding) {
			if wake.After(ctx, betweenLooks) {
				continue
			}
			return ctx.Err()
		}
		if errors.Is(err, sorted.ErrDamaged) || errors.Is(err, ledger.ErrStale) {
			if failures++; failures < mostTries {
				continue
			}
		}
		if r != nil || err != nil {
			return err
		}
	}
}

func (f *follower) use(ctx context.Context, r *reading, use func(*reading) error) error {
	defer r.stored.Close()
	err := use(r)
	if errors.Is(err, sorted.ErrDamaged) && f.takeTurn(ctx) == nil {
		defer f.turn.Release(1)
		f.discard(err)
	}
	return err
}

// advance takes one step. It gives no reading if the reader would rather wait for another.
func (f *follower) advance(ctx context.Context, wait patience) (*reading, error) {
	if err := f.takeTurn(ctx); err != nil {
		return nil, err
	}
	defer f.turn.Release(1)
	if !wait.willDo || !f.resting(ctx) {
		start := time.Now()
		if err := f.step(ctx, foldsAtOnce(), func() error { return nil }); err != nil {
			return nil, err
		}
		f.restUntil = time.Now().Add(restFactor * time.Since(start))
	}
	progress := *f.progress.Load()
	late := !wait.until.IsZero() && time.Now().After(wait.until)
	switch {
	case len(f.due) == 0, wait.willDo && (late || f.seen.fetching()):
		return &reading{moment: f.seen, stored: f.stored.Snapshot(), progress: progress}, nil
	case late:
		return nil, progress
	}
	return nil, nil
}

// resting reports whether the last step should serve again, to leave the processor to a rebuild.
func (f *follower) resting(ctx context.Context) bool {
	if f.seen == nil || !f.seen.fetching() || time.Now().After(f.restUntil) {
		return false
	}
	now, err := look(ctx, f.index.backend)
	return err == nil && now.fetching() && now.lender == f.Lender
}

func (f *follower) takeTurn(ctx context.Context) error {
	f.waiting.Add(1)
	defer f.waiting.Add(-1)
	return f.turn.Acquire(ctx, 1)
}

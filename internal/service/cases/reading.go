package cases

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/known/ledger"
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
	// betweenGatherings is that of one which waits for them to be fetched.
	betweenGatherings = 500 * time.Millisecond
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
	stored *sorted.Snapshot
	// unread is how many charts that the reader needs are due, and oldUnread how many others are.
	unread, oldUnread int
}

func (r *reading) standing() server.Standing { return exceptOld(r.Standing(), r.oldUnread) }

// A patience says how long a reader waits for charts that are due. The zero value waits for them all.
type patience struct {
	until time.Time
	// willDo takes the items as they are when the time is up. Without it, the read then fails with a Progress.
	willDo bool
	// current waits only for the current charts, if those are known. If since is set, they must reach as far back as that gives.
	current bool
	since   func(*moment) time.Time
	// entityType is that of the charts whose lack of records holds up an early answer.
	entityType string
}

func (wait patience) late() bool { return !wait.until.IsZero() && time.Now().After(wait.until) }

// read brings the follower up to date, and calls use with its items. If use finds that the items are damaged, or that
// the history's files have changed, it is called again.
func (f *follower) read(ctx context.Context, wait patience, use func(*reading) error) error {
	for failures, asked := 0, f.looks.Load(); ; {
		r, err := f.advance(ctx, wait, asked)
		if r != nil {
			err = f.use(ctx, r, use)
			asked = f.looks.Load() // another try needs another moment
		}
		if pause := pauseAfter(err); pause > 0 {
			if wake.After(ctx, pause) {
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

// pauseAfter is how long to wait before another step, if an error will pass by itself.
func pauseAfter(err error) time.Duration {
	switch {
	case errors.Is(err, errDecoding):
		return betweenLooks
	case errors.Is(err, errGathering):
		return betweenGatherings
	}
	return 0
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

// advance takes one step, for a reader who asked after some look. It gives no reading if the reader would rather wait for another.
func (f *follower) advance(ctx context.Context, wait patience, asked uint64) (*reading, error) {
	if err := f.takeTurn(ctx); err != nil {
		return nil, err
	}
	defer f.turn.Release(1)
	if err := f.gather(ctx, wait.entityType); err != nil {
		return nil, err
	}
	if !f.lastStepServes(ctx, wait, asked) {
		start := time.Now()
		if err := f.step(ctx, wait, f.workers, func() error { return nil }); err != nil {
			return nil, err
		}
		f.restUntil = time.Now().Add(restFactor * time.Since(start))
	}
	if f.early && !wait.suits(&shortlist{since: f.seen.care.Shortlist().Since}, f.seen) {
		return nil, errNotEarly
	}
	unread, old := f.unread(wait)
	gathering := f.gatheringOf(wait.entityType)
	late := wait.late()
	switch {
	case unread+gathering == 0, wait.willDo && (late || f.seen.fetching()):
		return &reading{moment: f.seen, stored: f.stored.Snapshot(), unread: unread + gathering, oldUnread: old}, nil
	case late:
		progress := *f.progress.Load()
		progress.Read -= min(gathering, progress.Read)
		return nil, progress
	case gathering > 0:
		return nil, errGathering
	}
	return nil, nil
}

// lastStepServes reports whether another step would be of no use to a reader. So those who wait together share one.
func (f *follower) lastStepServes(ctx context.Context, wait patience, asked uint64) bool {
	if f.seen == nil {
		return false
	}
	unread, _ := f.unread(wait)
	gathering := f.gatheringOf(wait.entityType)
	switch {
	case f.seen.number > asked && unread+gathering == 0:
		return true
	case wait.willDo:
		return f.resting(ctx)
	}
	return gathering > 0
}

// errGathering says that some charts wait for their pages.
var errGathering = errors.New("some charts in use are still being gathered")

// workers leaves a core to a rebuild that is still fetching.
func (f *follower) workers(now *moment) int {
	if f.early && now.fetching() {
		return max(1, foldsAtOnce()-1)
	}
	return foldsAtOnce()
}

// resting reports whether the last step should serve again, to leave the processor to a rebuild.
func (f *follower) resting(ctx context.Context) bool {
	if !f.seen.fetching() || time.Now().After(f.restUntil) {
		return false
	}
	now, err := f.look(ctx)
	return err == nil && now.fetching() && now.lender == f.Lender
}

func (f *follower) takeTurn(ctx context.Context) error {
	f.waiting.Add(1)
	defer f.waiting.Add(-1)
	return f.turn.Acquire(ctx, 1)
}

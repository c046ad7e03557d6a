package serverhost

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/store"
)

const (
	retrySyncEvery = 250 * time.Millisecond
	// When a sync has taken stallAfter, the server falls silent. After hungAfter, it also fails commands and API calls.
	stallAfter = 2 * time.Second
	hungAfter  = 15 * time.Second
	// A disk whose syncs are slow, but end, is given longer for slowFor after one. Silence closes the term, and a new term needs
	// several syncs before it stamps, so such a disk would otherwise never save anything.
	slowFor = time.Minute
)

// A committer is the group commit. It holds sends back until a sync that began after them has succeeded, and
// gathers the next group while that sync runs.
type committer struct {
	store   store.Store
	reserve *reserve
	log     *slog.Logger
	due     wake.Signal

	mu         sync.Mutex
	deliveries []delivery
	barriers   []chan error
	began      time.Time // of the sync under way, if there is one
	failed     error
	slowest    time.Duration // of the syncs that have lately succeeded
	slowestAt  time.Time
}

func newCommitter(st store.Store, r *reserve, log *slog.Logger) *committer {
	return &committer{store: st, reserve: r, log: log, due: wake.New()}
}

// add asks for a sync, after which the deliveries are sent and each barrier is told how it went.
func (c *committer) add(deliveries []delivery, barriers []chan error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deliveries = append(c.deliveries, deliveries...)
	c.barriers = append(c.barriers, barriers...)
	c.due.Raise()
}

// failure is an ErrDiskFull while the last sync failed, the present one has hung, or the reserve is spent.
func (c *committer) failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.began.IsZero() && time.Since(c.began) > hungAfter {
		return errHung(c.began)
	}
	return cmp.Or(c.failed, c.reserve.failure())
}

func (c *committer) stalled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.began.IsZero() && time.Since(c.began) > c.patience()
}

// patience is how long a sync may take before the disk counts as stalled.
func (c *committer) patience() time.Duration {
	if c.slowest < stallAfter || time.Since(c.slowestAt) > slowFor {
		return stallAfter
	}
	return min(2*c.slowest, hungAfter)
}

func (c *committer) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-c.due:
			if c.commit() != nil {
				wake.After(ctx, retrySyncEvery)
				c.due.Raise()
			}
		}
	}
}

func (c *committer) commit() error {
	c.mu.Lock()
	deliveries := c.deliveries
	barriers := c.barriers
	c.deliveries = nil
	c.barriers = nil
	c.began = time.Now()
	c.mu.Unlock()

	err := c.store.Sync()
	if err != nil && c.reserve.spend() {
		err = c.store.Sync()
	}
	if err = c.note(err); err == nil {
		deliver(deliveries)
	} else {
		for _, p := range deliveries {
			p.out.Abandon() // a link that has missed a message must carry no later one
		}
	}
	for _, barrier := range barriers {
		barrier <- err
	}
	return err
}

func (c *committer) note(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil && c.failed != nil:
		c.log.Info("the disk works again")
	case err != nil && c.failed == nil:
		c.log.Error("cannot write to the disk; phones keep their writes until that works again", "error", err)
	}
	if took := time.Since(c.began); err == nil && took > stallAfter && took < hungAfter {
		c.slowest = max(took, c.patience()/2)
		c.slowestAt = time.Now()
	}
	c.began = time.Time{}
	c.failed = nil
	if err != nil {
		c.failed = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return c.failed
}

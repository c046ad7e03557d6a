// Package bound limits the memory and the time that HTTP requests take, each by itself and all together.
//
// Each kind of work has a lane of its own, so that a crowd of one kind, such as exports that nobody reads, turns away
// only its own kind, and never a dose.
package bound

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lifeboat/internal/service/api/reply"
)

// patience is how long a request waits for room before it is refused.
const patience = 2 * time.Second

// A Lane is an amount of room, in requests or in bytes, that is given out in order of asking.
type Lane struct {
	what string
	size int64
	room *semaphore.Weighted
	// frugal has the process be Frugal while any of the room is held.
	frugal bool

	mu      sync.Mutex
	holders map[*Claim]holder // those that have a caller
}

type holder struct {
	caller *reader
	room   int64
}

// NewLane makes a lane. What names its work in a refusal, in the plural.
func NewLane(what string, size int64) *Lane {
	return &Lane{what: what, size: size, room: semaphore.NewWeighted(size)}
}

// Guard lets through as many requests at once as the lane has room for.
func (l *Lane) Guard(next reply.Handler) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		claim := l.Claim()
		defer claim.Release()
		if err := claim.Raise(r.Context(), 1); err != nil {
			return err
		}
		return next(w, r)
	}
}

// A Claim is the room that one request holds in a lane.
type Claim struct {
	lane *Lane
	held int64
	done func() // with being Frugal, if it is
}

// Claim starts a claim of nothing.
func (l *Lane) Claim() *Claim { return &Claim{lane: l} }

// Raise makes the claim up to a total, or fails with status 503. A total beyond the lane's size takes the whole lane.
func (c *Claim) Raise(ctx context.Context, total int64) error {
	more := min(total, c.lane.size) - c.held
	if more <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if !c.lane.room.TryAcquire(more) {
		c.lane.cutStalled(more)
		if c.lane.room.Acquire(ctx, more) != nil {
			return reply.Errorf(http.StatusServiceUnavailable, "the server is busy with other %s; try again shortly", c.lane.what)
		}
	}
	c.held += more
	if caller, ok := ctx.Value(readerKey{}).(*reader); ok {
		c.lane.note(c, caller)
	}
	if c.lane.frugal && c.done == nil {
		c.done = Frugal()
	}
	return nil
}

func (l *Lane) note(c *Claim, caller *reader) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holders == nil {
		l.holders = map[*Claim]holder{}
	}
	l.holders[c] = holder{caller, c.held}
}

// cutStalled cuts off callers that have stalled, until they have so much room to give back.
func (l *Lane) cutStalled(room int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c, h := range l.holders {
		if room > 0 && h.caller.cutIfStalled() {
			room -= h.room
			delete(l.holders, c)
		}
	}
}

// Release gives the room back.
func (c *Claim) Release() {
	c.lane.mu.Lock()
	delete(c.lane.holders, c)
	c.lane.mu.Unlock()
	c.lane.room.Release(c.held)
	c.held = 0
	if c.done != nil {
		c.done()
		c.done = nil
	}
}

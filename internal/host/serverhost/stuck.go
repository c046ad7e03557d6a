package serverhost

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ErrStuck means that the server's loop, or a spare's, has not finished a turn.
var ErrStuck = errors.New("the server is stuck, perhaps on a disk that does not answer")

const (
	// After stuckAfter in one turn, a server no longer calls itself well. After hungAfter, it fails all who wait.
	stuckAfter = 5 * time.Second
	// A caller who waits for the loop looks this often whether to give up.
	giveUpEvery = 500 * time.Millisecond
)

// A turnWatch knows how long the present turn of a loop has taken. It may be asked on any goroutine.
type turnWatch struct{ began atomic.Pointer[time.Time] }

func (w *turnWatch) run(turn func()) {
	w.began.Store(new(time.Now()))
	turn()
	w.began.Store(nil)
}

// over is an ErrStuck if the turn has taken more than some time.
func (w *turnWatch) over(limit time.Duration) error {
	if began := w.began.Load(); began != nil && time.Since(*began) > limit {
		return fmt.Errorf("%w: it has done nothing for %v", ErrStuck, time.Since(*began).Round(time.Second))
	}
	return nil
}

// Fault says what keeps this machine from doing its work, if anything does. It never waits.
func (h *Host) Fault() error {
	if h.Locked() {
		return nil
	}
	turns := &h.spareTurns
	if current, _ := h.currentRole(); current.core != nil {
		turns = current.core.turns
	}
	return cmp.Or(h.store.failureAfter(stuckAfter), turns.over(stuckAfter), h.store.reads.fault())
}

package api

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/api/reply"
)

// The longest pauses between tries. A read may be a whole fold, and a look at a write costs almost nothing.
const (
	betweenReads = 250 * time.Millisecond
	betweenLooks = 20 * time.Millisecond
)

// poll calls try until it is done, fails, or has had the time given. It tries less and less often, down to a limit.
func poll(ctx context.Context, patience, longestPause time.Duration, try func() (done bool, err error)) error {
	deadline := time.Now().Add(patience)
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, longestPause) {
		if done, err := try(); done || err != nil || time.Now().After(deadline) {
			return err
		}
		if !wake.After(ctx, pause) {
			return ctx.Err()
		}
	}
}

// A mark goes on every answer that is read from the history.
type mark struct {
	Standing server.Standing `json:"standing"`
	// Partial is set while anything is known or feared to be missing, even if the operator has written it off.
	Partial bool `json:"partial"`
}

func markOf(st server.Standing) mark {
	return mark{Standing: st, Partial: st.Unsettled() || st.Missing > 0}
}

// awaitSettled calls read until the standing that it gives is settled, or it says that what it has will do.
// With ?partial, once is enough.
func (a *api) awaitSettled(r *http.Request, read func() (st server.Standing, willDo bool, err error)) error {
	partial, err := flag(r, "partial")
	if err != nil {
		return err
	}
	var st server.Standing
	var done bool
	err = poll(r.Context(), a.waits.whole, betweenReads, func() (_ bool, err error) {
		st, done, err = read()
		done = done || partial || !st.Unsettled()
		return done, err
	})
	if err != nil || done {
		return err
	}
	reason := "the server is still rebuilding, so this may lack anything"
	if st.State == server.Gaps {
		reason = "records are missing here, and no phone within reach has them"
	}
	return &reply.Error{Status: http.StatusServiceUnavailable, Err: errors.New(reason + "; add ?partial for what there is"), Detail: markOf(st)}
}

// awaitOutboxes spares a reader from folding a chart again and again while no chart can be given. It costs little to ask,
// so it asks often, and the reader is answered as soon as the outboxes are in.
func (a *api) awaitOutboxes(r *http.Request) error {
	if partial, err := flag(r, "partial"); partial || err != nil {
		return err
	}
	return poll(r.Context(), a.waits.whole, betweenReads/10, func() (in bool, _ error) {
		err := a.peek(r.Context(), func(s *server.Server) { in = !s.ChartsAwaitPhones() })
		return err == nil && in, err
	})
}

// chartsFarOff reports whether a reader is to be refused with the site's standing, and no fold. At a large site, readers who
// tried again and again would take a core from the very outboxes that they are waiting for.
func (a *api) chartsFarOff(r *http.Request) (standing server.Standing, farOff bool, err error) {
	if partial, err := flag(r, "partial"); partial || err != nil {
		return standing, false, err
	}
	err = a.peek(r.Context(), func(s *server.Server) {
		if farOff = s.ChartsFarOff(); farOff {
			standing = s.Snapshot().Standing()
		}
	})
	return standing, farOff, err
}

// awaitSite is awaitSettled for a read of the whole site. It gives the snapshot whose standing was accepted.
func (a *api) awaitSite(r *http.Request) (*server.Snapshot, error) {
	return a.awaitSnapshot(r, (*server.Server).Snapshot)
}

// awaitCurrent is awaitSite for a read that can do with the current charts, once a test says that those can be given early.
func (a *api) awaitCurrent(r *http.Request, canBeEarly func(*server.Server) bool) error {
	return a.awaitSettled(r, func() (st server.Standing, early bool, err error) {
		err = a.do(r.Context(), func(s *server.Server) { st, early = s.Snapshot().Standing(), canBeEarly(s) })
		return st, early, err
	})
}

func (a *api) awaitSnapshot(r *http.Request, take func(*server.Server) *server.Snapshot) (snap *server.Snapshot, err error) {
	err = a.awaitSettled(r, func() (st server.Standing, _ bool, err error) {
		err = a.do(r.Context(), func(s *server.Server) { snap = take(s); st = snap.Standing() })
		return st, false, err
	})
	return snap, err
}

// flag reads a query parameter that is true when it has no value.
func flag(r *http.Request, name string) (bool, error) {
	query := r.URL.Query()
	if query.Get(name) == "" {
		return query.Has(name), nil
	}
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, reply.Errorf(http.StatusBadRequest, "%s must be true or false", name)
	}
	return value, nil
}

// limit reads a query parameter that is a count.
func limit(r *http.Request, name string) (int, error) {
	if !r.URL.Query().Has(name) {
		return math.MaxInt, nil
	}
	n, err := strconv.Atoi(r.URL.Query().Get(name))
	if err != nil || n < 0 {
		return 0, reply.Errorf(http.StatusBadRequest, "%s must be a whole number", name)
	}
	return n, nil
}

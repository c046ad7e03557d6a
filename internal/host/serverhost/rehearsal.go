package serverhost

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

const (
	// A rehearsal rebuilds so many pages at a time, so that its memory and disk do not grow with the mission.
	pagesInPart = 64
	// A sample is the newest page and so many others, drawn at random.
	pagesInSample = 3
	// A sample is taken when nothing has passed for a day. One that fails, as at night, is taken again after an hour.
	sampleEvery        = 24 * time.Hour
	defaultSampleRetry = time.Hour
	// New writes get this long to become safe, so that a rehearsal covers those that were made just before it.
	settlePatience = 2 * time.Second
)

var errRebuilding = errors.New("the server is in a real rebuild; rehearse when that is over")

// Rehearsals is how the site's rehearsals stand.
type Rehearsals struct {
	Running *RehearsalProgress `json:"running,omitempty"`
	Last    *Rehearsal         `json:"last,omitempty"`         // the latest of the whole history
	Sample  *Rehearsal         `json:"sample,omitempty"`       // the latest sample
	Passed  time.Time          `json:"passed,omitzero"`        // when one of the whole history last matched
	Failure string             `json:"failure,omitempty"`      // why the latest that was asked for could not be made
	Sampled time.Time          `json:"sample_passed,omitzero"` // when a sample last matched
}

// Latest is the later of Last and Sample, or nil if there has been neither.
func (state Rehearsals) Latest() *Rehearsal {
	if state.Last == nil || state.Sample != nil && state.Sample.Time.After(state.Last.Time) {
		return state.Sample
	}
	return state.Last
}

// RehearsalProgress counts pages.
type RehearsalProgress struct {
	Done  int `json:"done"`
	Pages int `json:"pages"`
}

// rehearsals is a host's. Only one runs at a time.
type rehearsals struct {
	turn     chan struct{}   // holds a token while one runs
	stopping context.Context // ends when the server stops
	stop     context.CancelFunc

	mu    sync.Mutex
	state Rehearsals
}

func (r *rehearsals) update(change func(*Rehearsals)) Rehearsals {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.state)
	return r.state
}

func (h *Host) openRehearsals() {
	h.rehearsals.turn = make(chan struct{}, 1)
	h.rehearsals.stopping, h.rehearsals.stop = context.WithCancel(context.Background())
	_ = h.folder.ClearScratch() // the next rehearsal tries again
}

// close ends any rehearsal and waits for it, since it writes in the data folder. It keeps the turn, so no other can begin.
func (r *rehearsals) close() {
	r.stop()
	r.turn <- struct{}{}
}

// Rehearsals says whether one is running, and how the latest went.
func (h *Host) Rehearsals() Rehearsals { return h.rehearsals.update(func(*Rehearsals) {}) }

// Rehearse rebuilds the whole history from the connected phones alone, and compares it with this server's.
func (h *Host) Rehearse(ctx context.Context) (Rehearsal, error) { return h.rehearse(ctx, false) }

// StartRehearsal is Rehearse for a caller who will not wait. It does nothing while one is running.
func (h *Host) StartRehearsal(ctx context.Context) {
	h.rehearsals.update(func(state *Rehearsals) {
		if state.Running == nil {
			state.Running = &RehearsalProgress{}
			go h.Rehearse(ctx) //nolint:errcheck // Rehearsals has its result, or its error
		}
	})
}

func (h *Host) rehearse(ctx context.Context, sample bool) (Rehearsal, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.rehearsals.stopping, cancel)()
	select {
	case h.rehearsals.turn <- struct{}{}:
		defer func() { <-h.rehearsals.turn }()
	case <-ctx.Done():
		return Rehearsal{}, ctx.Err()
	}
	result, err := h.rehearseInParts(ctx, sample)
	state := h.rehearsals.update(func(state *Rehearsals) { state.note(result, err) })
	if err != nil {
		return result, err
	}
	h.cfg.Log.Info("rehearsed", "sample", sample, "matches", result.Matches, "phones", result.Phones, "missing", result.Missing, "lost", len(result.Lost))
	if err := h.folder.SaveRehearsals(state); err != nil {
		h.cfg.Log.Warn("the rehearsal's result will not outlive a restart", "error", err)
	}
	return result, nil
}

func (state *Rehearsals) note(result Rehearsal, err error) {
	state.Running = nil
	switch {
	case err != nil && !result.Sample && !errors.Is(err, context.Canceled):
		state.Failure = err.Error()
	case err != nil:
	case result.Sample:
		state.Sample = &result
		if result.Matches {
			state.Sampled = result.Time
		}
	default:
		state.Failure = ""
		state.Last = &result
		if result.Matches {
			state.Passed = result.Time
		}
	}
}

func (h *Host) rehearseInParts(ctx context.Context, sample bool) (Rehearsal, error) {
	began := time.Now()
	result := Rehearsal{Sample: sample, Lost: []Loss{}, Differing: []event.Position{}}
	live, err := h.awaitCore(ctx)
	if err != nil {
		return result, err
	}
	saved, err := savedOf(ctx, live, &result)
	if err != nil {
		return result, err
	}
	pages := saved.Pages()
	if sample {
		pages = sampleOf(pages)
	}
	done := 0
	for part := range slices.Chunk(pages, pagesInPart) {
		h.rehearsals.update(func(state *Rehearsals) { state.Running = &RehearsalProgress{Done: done, Pages: len(pages)} })
		of := saved.Intersect(event.SpansOf(part...))
		result.Entries += of.Len()
		if err := h.rehearsePart(ctx, live, of, &result); err != nil {
			return result, err
		}
		done += len(part)
	}
	result.conclude(time.Since(began))
	return result, nil
}

// savedOf is the positions that are to be rehearsed.
func savedOf(ctx context.Context, live *core, result *Rehearsal) (saved event.Spans, err error) {
	for began := time.Now(); ; {
		var rebuilding bool
		err = live.peek(ctx, func(s *server.Server) {
			saved, result.NotYetSaved = s.Saved()
			rebuilding = s.Fetching()
			result.Time = s.Time().UTC().Truncate(time.Second)
		})
		settled := !rebuilding && result.NotYetSaved == 0
		if err != nil || settled || time.Since(began) > settlePatience || !wake.After(ctx, 4*watchScratchEvery) {
			if err == nil && rebuilding {
				err = errRebuilding
			}
			return saved, errors.Join(err, ctx.Err())
		}
	}
}

func sampleOf(pages []event.Span) []event.Span {
	if len(pages) == 0 {
		return nil
	}
	older := pages[:len(pages)-1]
	rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	return pages[max(0, len(older)-pagesInSample):]
}

// sampleDaily runs until ctx ends.
func (h *Host) sampleDaily(ctx context.Context) {
	for wake.After(ctx, h.cfg.SampleRetry) {
		state := h.Rehearsals()
		current, _ := h.currentRole()
		if current.core == nil {
			continue
		}
		var now time.Time
		var phones int
		err := current.core.peek(ctx, func(s *server.Server) {
			now = s.Time()
			phones = len(s.Connected())
		})
		lately := now.Sub(state.Passed).Abs() < sampleEvery || now.Sub(state.Sampled).Abs() < sampleEvery
		if err == nil && !lately && phones > 0 {
			_, _ = h.rehearse(ctx, true) // it is tried again
		}
	}
}

package server

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/model/event"
)

// A Promise says that any so many of the counted phones bring back everything up to the last sync of the freshest
// among them.
type Promise struct {
	PhonesNeeded              int      `json:"phones_needed"` // zero while no promise holds
	PhonesNeededForEssentials int      `json:"phones_needed_for_essentials"`
	PhonesCounted             int      `json:"phones_counted"`
	CountedPhones             []string `json:"counted_phones"`
	// NeverFreshest is those of the counted phones that are sent less, keep only some charts, had no room for the
	// newest records, last synced before a gap was filled, or have yet to report the end of a sync.
	NeverFreshest []string `json:"never_freshest"`
	// PromisedUntil is set where phones have no room for all that closed while others were away. Later records need
	// more phones, or the right ones.
	PromisedUntil time.Time `json:"promised_until,omitzero"`
	// SmallestShift is the fewest phones that were heard in any four hours of the last day, once that is known.
	SmallestShift int `json:"smallest_shift,omitempty"`
}

// A syncRecord is what one of a phone's syncs was to bring it up to. A page that is full of holes counts as one gap, or
// the record of each phone would take 40 MB while six weeks have only their essentials.
type syncRecord struct {
	term    event.Term // between two terms, the phone may have synced with a server that had more
	covered event.Spans
	held    event.Spans // all that the server had at the time
	gaps    event.Spans // what the server lacked, or could not read, at the time
	earlier int         // how many entries of other terms the server had at the time
	full    bool        // it left out no plain copies, and the phone keeps every chart of them
}

// doubtSync forgets a phone's last sync if its connection ends in the middle of another, which it may have finished.
func doubtSync(h *holder, ended *session) {
	if state(ended).syncing != nil {
		notes(h).synced = syncRecord{}
	}
}

// filledSinceSync reports whether a phone lacks entries that were missing at its last sync, and have come back since.
// The server may not have known that those of other terms were missing. It is told heldEarlier.
func (s *Server) filledSinceSync(h *holder, earlier int) bool {
	// The ledger only gains, so the same number of entries are the same entries.
	if earlier == notes(h).synced.earlier && len(notes(h).synced.gaps.OfTerm(s.terms.Open())) == 0 {
		return false
	}
	missed := notes(h).synced.gaps
	for _, span := range s.history.Extent.Minus(notes(h).synced.held) {
		if span.Term != s.terms.Open() {
			missed = missed.Union(event.Spans{span})
		}
	}
	return len(missed) > 0 && s.ledger.CountHeld(missed.Minus(h.Holdings.Whole)) > 0
}

func (s *Server) promise(tally *custody.Tally) Promise {
	p := Promise{CountedPhones: []string{}, NeverFreshest: []string{}, SmallestShift: s.shifts.Smallest()}
	if missing, writtenOff := s.history.Missing(); missing > writtenOff || s.cfg.NoCustody {
		return p
	}
	var phones []custody.Candidate
	earlier := s.history.HeldEarlier()
	for _, h := range s.clients.All {
		if s.reliedOn(h) {
			c := custody.Candidate{Keeper: s.keeper(h, tally), Name: h.Label, Synced: s.history.OverApart(notes(h).synced.covered)}
			c.NeverFreshest = !notes(h).synced.full || notes(h).synced.term != s.terms.Open() || s.filledSinceSync(h, earlier)
			phones = append(phones, c)
		}
	}
	made := tally.Promise(phones, s.absentBefore()/1000, s.roster.OpenedAt)
	p.PhonesNeeded = made.Needed
	p.PhonesNeededForEssentials = made.NeededForEssentials
	p.PhonesCounted = len(made.Counted)
	for _, c := range made.Counted {
		p.CountedPhones = append(p.CountedPhones, c.Name)
		if c.NeverFreshest {
			p.NeverFreshest = append(p.NeverFreshest, c.Name)
		}
	}
	slices.Sort(p.CountedPhones)
	slices.Sort(p.NeverFreshest)
	if made.Until != 0 {
		ahead := s.clock.Wall() - s.clock.Present() // of the stamps, over the time that a sync's "as of" is stated in
		if !s.clock.Retimed.Last().Before(made.FirstShort.First()) {
			ahead += s.clock.SetBack
		}
		p.PromisedUntil = time.UnixMilli(made.Until*1000 - ahead).Truncate(time.Second).UTC()
	}
	return p
}

// A promise that falls short by less than this is no news: every page is without its shares for a sync or two.
const shortfallWorthSaying = time.Hour

func (s *Server) promiseWarnings(p Promise) []string {
	warnings := []string{}
	if p.SmallestShift > 0 && p.PhonesNeeded > p.SmallestShift {
		warnings = append(warnings, fmt.Sprintf("A rebuild needs %d phones, and the smallest shift has %d. "+
			"Give the phones larger budgets, or keep more of them on the site.", p.PhonesNeeded, p.SmallestShift))
	}
	if behind := time.UnixMilli(s.clock.Present()).Sub(p.PromisedUntil); !p.PromisedUntil.IsZero() && behind > shortfallWorthSaying {
		warnings = append(warnings, fmt.Sprintf("The phones have no room to keep readable all that was written while others were away. "+
			"The last %.0f hours may need more than %d phones, or those that have synced since.", behind.Hours(), p.PhonesNeeded))
	}
	return warnings
}

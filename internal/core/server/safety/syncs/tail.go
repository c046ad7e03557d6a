package syncs

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// The tail is the entries that are in no page yet. Every phone copies it, each at its own moment. So that it is not
// encoded for each of them, it goes in sections that are sealed once: eighths of a page, then sixty-fourths. Only the
// last few entries are sealed for one phone.
const (
	sectionsInPart = 8
	minSection     = 64
)

// At least one phone copies the tail this often, so that a rebuild need not piece it together from keepers' scraps.
const tailCopyEvery = 30 * time.Second

// ForgetSections drops the sections that have been sealed, so that they are made afresh.
func (s *Syncer) ForgetSections() { clear(s.sections) }

// tailCanWait reports whether a phone is better left to get the tail as a page at its next sync, and if so the time
// that its copy will reach. That is when a page fills within two syncs, where sending both would cost half as much again.
func (s *Syncer) tailCanWait(h *clients.Client, wanted []runstore.Item, pages shareplan.Pages) (asOf int64, ok bool) {
	if s.NoCustody || h.Mirror != nil || len(wanted) == 0 || !s.busy(pages) {
		return 0, false
	}
	last := pages[len(pages)-1]
	if last.Span.First().Before(s.Clock.Retimed.First()) {
		return 0, false // its age cannot be told
	}
	itsTurn := !h.Slow() && s.Clock.Wall()-s.tailCopied >= tailCopyEvery.Milliseconds()
	age := s.Clock.Wall() - last.Time*1000 // stamps can be ahead of the time that "as of" is stated in
	return s.Clock.Present() - age, wanted[len(wanted)-1] == last.Item && !itsTurn
}

// busy reports whether a page fills within two syncs, and the tail follows straight on from one that has just closed.
func (s *Syncer) busy(pages shareplan.Pages) bool {
	n := len(pages)
	if n < 2 {
		return false
	}
	last := pages[n-1]
	period := s.Period.Milliseconds()
	filledQuickly := (last.Time-pages[n-2].Time)*1000 <= 2*period
	justClosed := s.Clock.Wall()-last.Time*1000 <= period
	return filledQuickly && justClosed && last.Span.Term == s.History.Term() && last.Span.To+1 == s.History.Filling().From
}

// tailSources is runs that cover what a phone lacks of the loose entries. Those that are sealed for it alone break after
// each of some positions, which are in order.
func (s *Syncer) tailSources(made delivery.Sources, lacking, loose event.Spans, breaks []event.Position) (from []delivery.Source) {
	term := s.History.Term()
	maps.DeleteFunc(s.sections, func(key delivery.Key, _ delivery.Source) bool {
		return key.Span.Term != term || !loose.Covers(key.Span)
	})
	var cover func(part event.Span)
	cover = func(part event.Span) {
		size := uint32(part.Len() / sectionsInPart)
		wanted := lacking.Within(part)
		if size < minSection || part.Term != term {
			for _, set := range brokenAfter(wanted, breaks) {
				for _, span := range delivery.Pieces(set, loose.Within) {
					from = append(from, s.Sealer.Sealed(made, span, run.Whole))
				}
			}
			return
		}
		for first := part.From; first < part.To; first += size {
			section := event.Span{Term: part.Term, From: first, To: first + size - 1}
			if n := wanted.Within(section).Len(); 2*n > section.Len() && loose.Covers(section) {
				from = append(from, s.Sealer.Sealed(s.sections, section, run.Whole))
			} else if n > 0 {
				cover(section)
			}
		}
	}
	for _, page := range lacking.Pages() {
		cover(page)
	}
	return from
}

// brokenAfter splits a set after each of some positions of one term, which are in order.
func brokenAfter(set event.Spans, breaks []event.Position) (sets []event.Spans) {
	for _, at := range breaks {
		if head := set.Within(event.Span{Term: at.Term, From: 1, To: at.Seq}); len(head) > 0 {
			sets = append(sets, head)
			set = set.Minus(head)
		}
	}
	return append(sets, set)
}

// noteTailEnd remembers where a tail that is being sent ends. If the sync is cut, the next one breaks there too, so that
// its messages are the same bytes and can go on, however much has been written since.
func (p *phone) noteTailEnd(tail event.Spans, resuming bool) {
	if len(tail) == 0 {
		return
	}
	end := tail[len(tail)-1].Last()
	p.tailEnds = slices.DeleteFunc(p.tailEnds, func(at event.Position) bool {
		return !resuming || at.Term != end.Term || !at.Before(end) || !tail.Overlaps(event.Span{Term: at.Term, From: 1, To: at.Seq})
	})
	p.tailEnds = append(p.tailEnds, end)
}

// namingLarge is some sources with each large body cut down to its index, from which a chart can say that it lacks it.
func namingLarge(from []delivery.Source) (named []delivery.Source) {
	for _, src := range from {
		named = append(named, delivery.Source{Quick: src.Quick, Runs: func() ([]run.Run, error) {
			runs, err := src.Runs()
			runs = slices.Clone(runs)
			for i, r := range runs {
				if runstore.ItemOf(r).IsLarge() {
					runs[i] = r.Only(run.Index)
				}
			}
			return runs, err
		}})
	}
	return named
}

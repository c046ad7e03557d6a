package api

import (
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// endPage gives every position so far, and sees that no later entry shares a page with them. A test fills its pages, but a
// server that pauses goes on in a new term, where the same writes leave one part full.
func (s *site) endPage() (positions event.Spans) {
	check(s.host.Do(s.t.Context(), func(core *server.Server) {
		positions = slices.Clone(core.Snapshot().Extent())
		if last := positions[len(positions)-1]; last.Term == core.Term() && last.To != last.Last().Page().To {
			core.Interrupted(s.host.Now(), 0)
		}
	}))
	return positions
}

// replaceWithout loses the server, and every phone's copy of the pages that have some positions. It starts a blank server.
func (s *site) replaceWithout(lost event.Spans) {
	s.t.Helper()
	s.proveEarlierTerms()
	s.stopOnceOutboxesAreEmpty()
	for _, host := range s.phones {
		host.Do(func(p *phone.Phone, _ clock.Now) {
			for _, it := range slices.Clone(p.RunStore().Items()) {
				if lost.Overlaps(it.Span) {
					p.RunStore().Remove(it)
				}
			}
		})
	}
	s.replace()
}

// stopWithIndexOnSecondPhone is for a test that goes on without the first phone. The second has the index of the first's writes,
// which came with its own later receipt. A receipt brings none from an earlier term, so after a pause it is given those here.
func (s *site) stopWithIndexOnSecondPhone() {
	paused := !s.inOneTerm()
	if s.stop(); !paused {
		return
	}
	var indexes []run.Run
	s.phones[0].Do(func(p *phone.Phone, _ clock.Now) {
		for _, it := range p.RunStore().Items() {
			indexes = append(indexes, must(p.RunStore().Read(it)).Only(run.Index))
		}
	})
	s.phones[1].Do(func(p *phone.Phone, _ clock.Now) {
		for _, index := range indexes {
			_, _, err := p.RunStore().Add(index)
			check(err)
		}
	})
}

// proveEarlierTerms gives the phones a checkpoint, if a pause has put the history in several terms. A lost page is otherwise
// known only by the later entries of its own term.
func (s *site) proveEarlierTerms() {
	s.t.Helper()
	several := false
	check(s.host.Do(s.t.Context(), func(core *server.Server) {
		extent := core.Snapshot().Extent()
		if draft := core.DraftCheckpoint(); draft != nil && extent[0].Term != extent[len(extent)-1].Term {
			core.KeepCheckpoint(draft.Sign())
			several = true
		}
	}))
	if several {
		s.syncAll()
	}
}

// inOneTerm reports whether the server is still in the term of its first entry. A pause closes the open page, and so
// changes which of the newest records are in the tail, and which in a snapshot.
func (s *site) inOneTerm() (one bool) {
	check(s.host.Do(s.t.Context(), func(core *server.Server) { one = core.Snapshot().Extent()[0].Term == core.Term() }))
	return one
}

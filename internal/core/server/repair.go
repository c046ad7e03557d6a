package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	scrubEvery = 2 * time.Second
	maxDamage  = 100 // lines kept for the operator
)

type scrubbing struct {
	scrubbed time.Duration
	scrubs   int
}

// repair acts on what the ledger has found broken.
func (s *Server) repair() {
	for _, fault := range s.ledger.Faults() {
		switch {
		case fault.Shrank:
			s.mustReload = true
		case errors.Is(fault.Err, run.ErrForged):
			// It never got into the ledger, so it need only be fetched elsewhere.
			s.sliceFailed, s.surveyDue = true, true
			if s.runStore.Remove(fault.Item) {
				s.noteDamage(fault.Item.Span, fault.Err)
			}
		default:
			s.discard(fault.Item, fault.Err)
		}
	}
	if s.mustReload {
		s.reload()
	}
}

// discard sets aside a stored run that cannot be read. It is made again from the ledger if it can be, and otherwise
// the server forgets it and fetches it like anything else that is missing.
func (s *Server) discard(it runstore.Item, err error) {
	if !s.runStore.SetAside(it, err) {
		return // a better run has replaced it
	}
	s.noteDamage(it.Span, err)
	if held := s.ledger.HeldIn(it.Span.Page()); !held.Covers(it.Span) || len(held) > fewSpans {
		s.mustReload = true
	} else if errors.Is(err, store.ErrUnreadable) {
		// A new run might not be readable either, so making one waits for the next reread.
		s.uncompacted = slices.DeleteFunc(s.uncompacted, func(page event.Span) bool { return page == it.Span.Page() })
	} else {
		s.remake(it)
	}
}

// remake has a run stored again from the ledger, as far as that holds it.
func (s *Server) remake(it runstore.Item) {
	page := it.Span.Page()
	if filling, _ := s.ledger.Filling(); page == filling {
		s.uncommitted = s.uncommitted.Union(event.Spans{it.Span})
	} else if !slices.Contains(s.uncompacted, page) {
		s.uncompacted = append(s.uncompacted, page)
	}
}

// checkParts reads the stored parts that a run could not be joined with. If they have rotted, every holder would
// be asked for the rest alone, and taken to have failed.
func (s *Server) checkParts(r run.Run) {
	for _, it := range slices.Clone(s.runStore.InPage(r.Seal.Span().Page())) {
		if it.Seal != r.Seal.ID() {
			continue
		}
		if _, err := s.runStore.Read(it); err != nil {
			s.discard(it, err)
		}
	}
}

func (s *Server) noteDamage(span event.Span, err error) {
	if errors.Is(err, ledger.ErrStale) {
		err = errors.New("the record is gone")
	}
	s.damage = append(s.damage[max(0, len(s.damage)-maxDamage):], runstore.Item{Span: span}.Fault(err))
}

// scrub reads one stored run and its decoded page now and then, so that damage is found while other copies still exist.
func (s *Server) scrub() {
	if s.now.Mono-s.scrubbed < scrubEvery || s.runStore.Len() == 0 {
		return
	}
	s.scrubbed = s.now.Mono
	s.scrubs++
	pages := s.runStore.Pages()
	items := s.runStore.InPage(pages[s.scrubs%len(pages)])
	it, st := items[s.scrubs/len(pages)%len(items)], s.runStore
	if page := it.Span.Page(); !slices.Contains(s.uncompacted, page) {
		s.uncompacted = append(s.uncompacted, page) // a failed read may have kept it from being compacted
	}
	readDecodedPage, _ := s.ledger.Reader(it.Span)
	s.later(func() func() {
		_, _ = readDecodedPage() // the ledger rewrites a decoded page that it finds damaged
		_, err := st.Read(it)
		return func() {
			if err != nil {
				s.discard(it, err)
			}
		}
	})
}

// Damage describes what has been found broken on this server's disk, and repaired or fetched again.
func (s *Server) Damage() []string { return slices.Concat(s.store.Damage(), s.damage) }

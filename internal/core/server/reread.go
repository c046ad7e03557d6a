package server

import (
	"slices"
	"time"

	"lifeboat/internal/format/runstore"
)

const rereadEvery = time.Second

// rereading is the retrying of runs that the disk could not read. Meanwhile they count as missing, and are fetched.
type rereading struct {
	rereadAt   time.Duration
	rereadBusy bool
}

// reread tries the suspended runs again, off the server's thread, since a failing disk is slow to answer.
// Those that still fail are stored again, if the ledger has their entries.
func (s *Server) reread() {
	if s.rereadBusy || s.now.Mono-s.rereadAt < rereadEvery {
		return
	}
	s.rereadAt = s.now.Mono
	st, suspended := s.runStore, s.runStore.Suspended()
	if len(suspended) == 0 {
		return
	}
	s.rereadBusy = true
	s.later(func() func() {
		readable := st.Readable(suspended)
		return func() {
			s.rereadBusy = false
			for _, it := range readable {
				s.reinstate(it)
			}
			for _, it := range st.Suspended() {
				if slices.Contains(suspended, it) {
					s.remake(it)
				}
			}
		}
	})
}

func (s *Server) reinstate(it runstore.Item) {
	if !s.runStore.Reinstate(it) {
		return
	}
	if s.isExcluded(it) {
		s.quarantine()
		return
	}
	page := it.Span.Page()
	if filling, _ := s.ledger.Filling(); page == filling {
		return // the ledger has that page in memory
	}
	s.ledger.Absorb(it)
	s.surveyDue = true
	if !slices.Contains(s.uncompacted, page) {
		s.uncompacted = append(s.uncompacted, page)
	}
}

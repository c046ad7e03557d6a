package server

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

const (
	reviewPrefix   = "sh"
	reviewFormat   = 1
	maxReviewBytes = 256 << 20 // so that a stolen phone cannot fill the disk; beyond it, writes stay on the phone
)

// reviewing keeps what revoked phones and servers wrote out of the history, until an operator accepts it.
type reviewing struct {
	review      map[string]int // store keys, with sizes
	reviewBytes int
	salvaging
}

func (s *Server) loadReview() {
	s.review = s.store.List()
	maps.DeleteFunc(s.review, func(key string, _ int) bool { return !strings.HasPrefix(key, reviewPrefix) })
	for _, size := range s.review {
		s.reviewBytes += size
	}
	s.examined = map[runstore.Mark][]event.ID{}
	s.coded = excludedShares{}
	s.quarantine()
}

func (s *Server) setAside(e *event.Event) {
	key := reviewPrefix + e.ID.String()
	if _, held := s.review[key]; !held && s.reviewBytes < maxReviewBytes {
		value := e.Append([]byte{reviewFormat})
		s.store.Put(key, value)
		s.review[key], s.reviewBytes = len(value), s.reviewBytes+len(value)
	}
}

func (s *Server) holdForReview(h *holder, events []event.Event) {
	for i := range events {
		if e := &events[i]; e.Check() == nil && e.ID.Phone == h.Phone && s.ledger.Stamps(e.ID) == nil {
			s.setAside(e)
		}
	}
}

func (s *Server) isExcluded(it runstore.Item) bool { return s.roster.Excludes(it.Signer, it.Span) }

// quarantine takes revoked servers' runs out of the history, and lists their events for review. The runs stay in the
// store, so one that cannot be read or listed now is tried again at the next start.
func (s *Server) quarantine() {
	s.runStore.Withhold(s.isExcluded)
	s.unexamined = slices.Clone(s.runStore.Withheld())
	for _, it := range s.runStore.Withheld() {
		r, err := s.runStore.Read(it)
		if err != nil {
			s.damage.Note(it.Span, err)
			continue
		}
		entries, _ := r.Open() // what cannot be decoded has nothing to review
		for i := range entries {
			if entries[i].Body != nil {
				s.setAside(&entries[i].Event)
			}
		}
	}
}

// ForReview is the events of revoked phones and servers that are not in the history, in each author's order.
func (s *Server) ForReview() (events []event.Event) {
	for key := range s.review {
		value, err := store.Insist(s.store, key)
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrMissing) {
			s.store.Delete(key)
			s.mustReload = true // so that it is fetched again from whoever has it
		}
		if err == nil && len(value) > 0 && value[0] == reviewFormat {
			r := event.NewReader(value[1:])
			if e := r.Event(); r.Close() == nil && !s.history.HasEvent(e.ID) {
				events = append(events, e)
			}
		}
	}
	slices.SortFunc(events, func(a, b event.Event) int { return a.ID.Compare(b.ID) })
	return events
}

// AcceptReviewed stamps held events, which keep their authors and ids. They stay in the store, and stop being listed.
func (s *Server) AcceptReviewed(ids []event.ID) error {
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	chosen := map[event.ID]bool{}
	for _, id := range ids {
		chosen[id] = true
	}
	events := slices.DeleteFunc(s.ForReview(), func(e event.Event) bool { return !chosen[e.ID] })
	// Authors are interleaved by their clocks. History puts one author's events in order whatever its clock did.
	slices.SortStableFunc(events, func(a, b event.Event) int { return cmp.Compare(a.Time, b.Time) })
	if len(events) != len(ids) {
		return fmt.Errorf("only %d of those %d events are held for review", len(events), len(ids))
	}
	for _, e := range events {
		if s.pageFull() {
			s.openTerm()
		}
		s.place(e, nil)
	}
	s.commit()
	return nil
}

package server

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// maxListed bounds the held events that the roster names, so that a stolen phone cannot fill the others.
const maxListed = 2048

// intruded is the events that a revoked phone got into the history through a server that had not heard of the
// revocation, and that no operator has accepted. Phones may have acted on them, so they stay, and are flagged.
func (s *Server) intruded() (ids []event.ID) {
	for _, m := range s.roster.Members() {
		if m.Revoked && m.Line == m.Phone {
			ids = append(ids, s.ledger.FirstStampedIn(m.Phone, s.behindRevocation(m))...)
		}
	}
	ids = slices.DeleteFunc(ids, func(id event.ID) bool { return s.roster.Reviewed()[id] })
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}

// behindRevocation is the positions that other servers stamped without the knowledge of the one that revoked a phone.
func (s *Server) behindRevocation(m roster.Member) event.Spans {
	return slices.DeleteFunc(slices.Clone(s.history.Extent.Minus(m.Trusted)), func(span event.Span) bool {
		return span.Term == m.RevokedIn || span.Term < m.RevokedIn && m.Trusted == nil
	})
}

// listReview puts the ids of newly held events on the roster, so that a replacement knows what it lacks.
func (s *Server) listReview() {
	if len(s.review) == s.reviewsListed || s.terms.Open() == 0 {
		return
	}
	s.reviewsListed = len(s.review)
	listed := s.roster.Reviewed()
	var fresh []event.ID
	for _, id := range s.heldIDs() {
		if _, known := listed[id]; !known && len(listed)+len(fresh) < maxListed {
			fresh = append(fresh, id)
		}
	}
	if len(fresh) > 0 {
		_ = s.announce(roster.Change{Review: &roster.Review{Events: fresh}}) // the term is open, so it cannot fail
	}
}

// heldIDs is the events that wait for review on this server, in each author's order.
func (s *Server) heldIDs() (ids []event.ID) {
	for key := range s.review {
		var id event.ID
		if id.UnmarshalText([]byte(key[len(reviewPrefix):])) == nil && s.ledger.Stamps(id) == nil {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, event.ID.Compare)
	return ids
}

// unreviewed is the standing's exceptions for what revoked phones and servers wrote.
func (s *Server) unreviewed() (except []string) {
	if n := len(s.intruded()); n > 0 {
		except = append(except, fmt.Sprintf("%d events in the history that a phone handed in after it was revoked; see `lifeboat review`", n))
	}
	for _, h := range s.clients.All {
		if h.Mirror != nil || !h.Revoked {
			continue
		}
		if _, listed := s.roster.Member(h.Line); !listed {
			except = append(except, fmt.Sprintf("phone %s, enrolled by a revoked server", h.Label))
		}
	}
	// A retired phone is no exception, unless a backup or a copy of it has turned up with writes.
	retired := 0
	for _, id := range s.heldIDs() {
		if m, _ := s.roster.Member(id.Phone); m.Retired {
			retired++
		}
	}
	if retired > 0 {
		except = append(except, fmt.Sprintf("%d events from a copy of a retired phone; see `lifeboat review`", retired))
	}
	gone := 0
	for id := range s.roster.Reviewed() {
		if _, held := s.review[reviewPrefix+id.String()]; !held && s.ledger.Stamps(id) == nil {
			gone++
		}
	}
	if gone > 0 {
		except = append(except, fmt.Sprintf("%d events that an earlier server held for review, until a phone that has them connects", gone))
	}
	return except
}

// Intruded is the events that are in the history and await review, since their phone had been revoked.
func (s *Server) Intruded() (events []event.Event, err error) {
	for _, id := range s.intruded() {
		read, _ := s.ledger.Reader(s.ledger.Stamps(id)[0].Span())
		entries, err := read()
		if err != nil {
			return nil, err
		}
		for i := range entries {
			events = append(events, entries[i].Event)
		}
	}
	return events, nil
}

// AcceptEvents is the operator's word that some events under review are true. Those that are held go into the
// history, and those that are there already lose their flag.
func (s *Server) AcceptEvents(ids []event.ID) error {
	intruded := s.intruded()
	held := slices.DeleteFunc(slices.Clone(ids), func(id event.ID) bool { return slices.Contains(intruded, id) })
	if err := s.AcceptReviewed(held); err != nil {
		return err
	}
	for some := range slices.Chunk(ids, maxListed) {
		if !s.terms.HasRoom(0) {
			s.openTerm()
		}
		if err := s.announce(roster.Change{Review: &roster.Review{Events: some, Accepted: true}}); err != nil {
			return err
		}
	}
	return nil
}

package server

import (
	"slices"

	"lifeboat/internal/core/server/rebuild/review"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Import stamps an event of a former site under its own id, and has it copied to phones. An event that is
// here already keeps its position. It keeps the time of its first stamp too, if that is given in Unix seconds,
// or every imported dose would seem to have arrived late.
func (s *Server) Import(e event.Event, stamped int64) (event.Position, error) {
	if err := e.AsWritten().Check(); err != nil {
		return event.Position{}, err
	}
	if s.terms.Open() == 0 {
		return event.Position{}, ErrNotStamping
	}
	if s.writes.sequencer.NeedsNewTerm(&e) {
		s.openTerm()
	}
	if stamped > 0 && !s.Has(e.ID) {
		stamped = min(stamped, s.clock.Wall()/1000)
		if s.writes.sequencer.WouldGoBack(stamped) {
			s.openTerm()
		}
		s.writes.sequencer.Stamp(e, stamped)
	}
	at := s.place(e)
	placed := event.Spans{at.Span()}
	s.writes.replicator.AwaitOutside(placed)
	s.writes.replicator.Defer(placed)
	return at, nil
}

// ImportInNewTerm has the next imported events stamped in another term. It returns ErrNotStamping until the clock has
// reached that term's number.
func (s *Server) ImportInNewTerm() error {
	if s.terms.Open() == 0 || s.terms.JustOpened() {
		return ErrNotStamping
	}
	s.openTerm()
	return nil
}

// ImportWards records the wards of a former site's phones, since a patient whose records name none is in their author's.
func (s *Server) ImportWards(wards []roster.Assignment) error {
	wards = slices.DeleteFunc(slices.Clone(wards), func(a roster.Assignment) bool {
		ward, imported := s.roster.FormerWards()[a.Line]
		return s.roster.Author(a.Line).Line != 0 || imported && (ward != "" || a.Ward == "")
	})
	if len(wards) == 0 {
		return nil
	}
	return s.announce(roster.Change{Former: wards})
}

// ImportCopied records that some of a former site's phones were on more than one device, so that their writes can conflict here too.
func (s *Server) ImportCopied(phones []event.PhoneID) error {
	phones = slices.DeleteFunc(phones, func(phone event.PhoneID) bool {
		author := s.roster.Author(phone)
		return phone == 0 || author.Line != 0 || author.Copied
	})
	if len(phones) == 0 {
		return nil
	}
	return s.announce(roster.Change{FormerCopied: phones})
}

// ImportFlags has some events await review in the history, as they did in their own site. It goes before their import.
func (s *Server) ImportFlags(ids []event.ID) error {
	return s.Flag(slices.DeleteFunc(ids, s.Has))
}

// Flag has some imported events await review in the history.
func (s *Server) Flag(ids []event.ID) error {
	ids = slices.DeleteFunc(ids, func(id event.ID) bool { return s.roster.Flagged()[id] || s.roster.Accepted(id) })
	for some := range slices.Chunk(ids, review.MaxListed) {
		if err := s.announce(roster.Change{Flagged: some}); err != nil {
			return err
		}
	}
	return nil
}

// ImportAccepted lifts the flag from imported events that a phone wrote before it was revoked, since its revocation knows
// only their old positions.
func (s *Server) ImportAccepted(ids []event.ID) error {
	if len(ids) == 0 {
		return nil
	}
	var err error
	s.OnBehalfOf(Nobody, func(s *Server) { // they were accepted at the other site
		err = s.announce(roster.Change{Review: &roster.Review{Events: ids, Accepted: true}})
	})
	return err
}

// ImportUndecided holds for review an event that a file offers, and has it copied to phones. It is given the event's void
// position, or zero.
func (s *Server) ImportUndecided(e event.Event, void event.Position) (err error) {
	if e.ID, err = s.rebuild.review.Hold(&e); err != nil {
		return err
	}
	if void.Seq != 0 {
		s.rebuild.review.NoteVoid(void, e.ID)
	}
	s.rebuild.review.NoteImported(e.ID)
	return nil
}

// UncopiedUndecided counts those that still await review, and are not yet on enough phones.
func (s *Server) UncopiedUndecided() int { return s.rebuild.review.Uncopied(s.Unsafe) }

// RecordImport puts on the roster what is known of a former site's history, and where its import starts.
func (s *Server) RecordImport(record roster.Import) error {
	if s.terms.Open() == 0 {
		return ErrNotStamping
	}
	record.Start = s.ledger.Next()
	return s.announce(roster.Change{Import: &record})
}

// Suspect is the positions at which a file's lines may be a thief's, although the file does not know it.
func (s *Server) Suspect(extent event.Spans, told roster.KeptOut) event.Spans {
	return s.roster.Suspect(extent, told, s.history.Extent)
}

// Returned is every position that an entry had before it was imported or accepted from review.
func (s *Server) Returned() event.Spans { return s.ledger.Returned() }

// FormerGaps is the positions of former sites that no import has brought.
func (s *Server) FormerGaps() event.Spans { return s.history.FormerGaps() }

// Has reports whether an event has been stamped.
func (s *Server) Has(id event.ID) bool { return len(s.history.Provable(id)) > 0 }

// HasBody reports whether an event is here in full, and not only named by an index.
func (s *Server) HasBody(id event.ID) bool {
	stamps := s.history.Provable(id)
	return len(stamps) > 0 && s.ledger.Holds(stamps[0])
}

// Indexed reports whether it is known which event is at a position.
func (s *Server) Indexed(at event.Position) bool { return s.ledger.Known().Has(at) }

// Absent is those of some positions that are known to exist, and of which not even the index is here. It leaves out those
// of an import that was cut short, which fills them when it is run again.
func (s *Server) Absent(set event.Spans) event.Spans {
	return set.Intersect(s.history.Extent).Minus(s.ledger.Known()).Minus(s.roster.Unfinished())
}

// AnyAbsent reports whether any position of the history is absent, and its event has not been imported again.
func (s *Server) AnyAbsent() bool {
	return len(s.Absent(s.history.Extent).Minus(s.history.Void).Minus(s.Returned())) > 0
}

// Filing reports whether some of what is on the server's own disk is still to be read, as it is just after a start.
func (s *Server) Filing() bool { return s.ledger.Behind() }

// Founded is when the site's kit was made, in Unix seconds.
func (s *Server) Founded() int64 { return s.cfg.Identity.Founded }

// Unsafe is those of some positions that are not yet on enough phones.
func (s *Server) Unsafe(set event.Spans) event.Spans {
	return s.upkeep.shares.Unsafe(set)
}

package server

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/history"
	"lifeboat/internal/core/replication"
	"lifeboat/internal/core/terms"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// ErrKeyReused is returned for an idempotency key that was first used with a different write.
var ErrKeyReused = errors.New("that idempotency key has already been used for a different write")

type stamping struct {
	uncommitted event.Spans
	essential   map[string]bool // the plain names of the essential kinds
}

// stampBatch reports whether the term lasted to the end of the batch. If not, the phone sends the rest again.
func (s *Server) stampBatch(c *session, events []event.Event, faults []error) bool {
	var owed, live []event.Span
	before := slices.Clone(s.uncommitted)
	for i := range events {
		e, err := &events[i], faults[i]
		if err == nil && e.ID.Phone != c.Client.Phone {
			err = errors.New("the event is another phone's")
		}
		if err != nil {
			s.send(c, &wire.SetAside{Boot: e.ID.Boot, Counter: e.ID.Counter, Reason: err.Error()})
			continue
		}
		if s.pageFull() {
			s.openTerm()
			return false
		}
		at := s.place(*e, c).Span()
		owed = append(owed, at)
		if s.isLive(events, i) {
			live = append(live, at)
		}
	}
	placed := event.SpansOf(owed...)
	s.replicator.NoteBacklog(placed.Minus(event.SpansOf(live...)), s.working)
	s.receipts.Owe(c, placed, placed.Intersect(s.uncommitted.Minus(before)))
	return true
}

func (s *Server) pageFull() bool {
	page, bytes := s.ledger.Filling()
	return bytes > history.MaxPageBytes || page.To == event.MaxSeq
}

// place stamps an event, unless it has a position already. If the body is missing there, this copy fills it.
func (s *Server) place(e event.Event, from *session) event.Position {
	if stamps := s.history.Provable(e.ID); len(stamps) > 0 {
		if !s.ledger.Holds(stamps[0]) {
			s.filler.Offer(stamps[0], from, e)
		}
		return stamps[0]
	}
	return s.stamp(e, s.clock.StampSeconds(e.Time, s.history.LatestPage()))
}

// stamp gives an event the next position, at a time in Unix seconds.
func (s *Server) stamp(e event.Event, seconds int64) event.Position {
	at := s.ledger.Stamp(e, seconds, s.isEssential(e.Kind))
	s.uncommitted = s.uncommitted.Extend(at.Span())
	return at
}

// commit stores what has been stamped since the last one. The host's next sync makes it durable.
func (s *Server) commit() {
	if len(s.uncommitted) == 0 {
		return
	}
	for piece := range s.uncommitted.ByPage() {
		read, _ := s.ledger.Reader(piece)
		entries, _ := read() // they are in memory
		for _, r := range s.sealer.Signer().SealAll(entries, run.Whole, codec.Quick) {
			_, _, _ = s.runStore.Add(r) // it has its index
		}
		if piece.To == piece.Page().To {
			s.compactor.Closed(piece.Page())
		}
	}
	s.history.Committed(s.uncommitted)
	s.replicator.Committed(s.uncommitted)
	s.uncommitted = nil
}

// Submit records a write that no phone authored. The same key and write always give the same event, on any server.
func (s *Server) Submit(key string, w event.Write) (event.ID, error) {
	if err := w.Check(); err != nil {
		return event.ID{}, err
	}
	e := event.Event{Kind: w.Kind, Entities: w.Entities, Body: w.Body}
	keySum, writeSum := sha256.Sum256([]byte("K"+key)), sha256.Sum256(e.Append([]byte{'W'}))
	e.ID = event.ID{Boot: binary.BigEndian.Uint64(keySum[:]) >> (64 - event.BootBits), Counter: max(1, binary.BigEndian.Uint32(writeSum[:])>>1)}
	switch {
	case s.terms.Open() == 0:
		return e.ID, ErrNotStamping
	case s.ledger.HasBoot(e.ID) && s.ledger.Stamps(e.ID) == nil:
		return e.ID, ErrKeyReused
	case len(s.ledger.OfKey(e.ID)) > 1:
		return e.ID, s.keyClash(e.ID)
	case s.terms.MayBeReplaced():
		s.replaceTerm()
	case s.pageFull():
		s.openTerm()
	}
	e.Time = s.clock.Wall()
	at := s.place(e, nil)
	s.commit()
	s.replicator.NoteOutside(at, e.Body)
	s.replicator.Await(event.Spans{at.Span()})
	return e.ID, nil
}

// WriteState says how far an event has got, and how many phones keep it: as copies, and as shares too if those
// alone make it safe. The state is empty if the server lacks it.
func (s *Server) WriteState(id event.ID) (state event.State, at event.Position, copies int) {
	s.commit()
	stamps := s.history.Provable(id)
	if len(stamps) == 0 || !s.ledger.Holds(stamps[0]) {
		return "", at, 0
	}
	at = stamps[0]
	position := event.Spans{at.Span()}
	coded := len(s.safeInShares(position)) > 0
	for _, h := range s.clients.All {
		if len(s.clients.Kept(h, position)) > 0 || coded && h.Keeps() && h.Shares.Overlaps(at.Span()) {
			copies++
		}
	}
	if copies >= event.SafeCopies {
		return event.Safe, at, copies
	}
	return event.Stamped, at, copies
}

// isEssential takes a kind however it is spelt, so that a rebuild fetches an "Allergy" as early as an "allergy".
func (s *Server) isEssential(kind string) bool {
	if s.essential == nil {
		s.essential = map[string]bool{}
		for _, essential := range s.cfg.Essential {
			s.essential[event.PlainName(essential)] = true
		}
	}
	return s.essential[event.PlainName(kind)]
}

// The last writes of a backlog are live ones if they were made since the server started, and this lately.
const liveFor = 15 * time.Second

// isLive reports whether one of a batch's writes was made just now, and only had to wait behind the backlog.
// A wrong clock costs nothing but the order of copies.
func (s *Server) isLive(events []event.Event, i int) bool {
	age := time.Duration(s.clock.Present()-events[i].Time) * time.Millisecond
	return len(events)-i <= replication.LiveWrites && age >= -terms.ListenFor && age <= min(liveFor, s.terms.SinceRoster()+terms.ListenFor)
}

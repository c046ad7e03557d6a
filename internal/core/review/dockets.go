package review

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A held event outlives its server because the phone that brought it keeps it. One that is imported has no such phone. So the
// server seals it in a docket, and keeps that on three phones until it is decided. From there on a docket is an excluded run
// like any other: it is reported, fetched, put in files and released in the same ways.

// offerLasts is how long a phone has to report a docket that it was sent, before another is asked too.
const offerLasts = 5 * time.Second

// dockets is those on this server's disk.
type dockets struct {
	items    []runstore.Item   // those that have been examined
	ids      map[event.ID]bool // their events, and the unsealed ones
	unsealed []event.Event
}

// Docket has a held event go in a docket, unless it is in one. The position is zero if no revoked server stamped it.
func (s *Salvager) Docket(e event.Event, void event.Position) {
	if s.dockets.ids[e.ID] || !s.undecided(e.ID) {
		return
	}
	if void.Seq != 0 {
		e.NoteVoidStamp(void)
	}
	s.dockets.ids[e.ID] = true
	s.dockets.unsealed = append(s.dockets.unsealed, e)
}

// SealDockets stores the events that Docket has been given.
func (s *Salvager) SealDockets(signer run.Signer) {
	events := s.dockets.unsealed
	s.dockets.unsealed = nil
	for _, r := range signer.SealDockets(events) {
		var ids []event.ID
		for _, e := range events[:r.Seal.Span().Len()] {
			ids = append(ids, e.ID)
		}
		events = events[len(ids):]
		s.keepDocket(r, ids)
	}
}

func (s *Salvager) keepDocket(r run.Run, ids []event.ID) {
	s.history.Runs.AddWithheld(r)
	if it := runstore.ItemOf(r); s.examined[it.Mark()] == nil {
		s.examined[it.Mark()] = ids
		s.dockets.items = append(s.dockets.items, it)
	}
	for _, id := range ids {
		s.dockets.ids[id] = true
	}
}

// holdDocket holds the events of a docket as their import did, and returns their ids.
func (q *Queue) holdDocket(entries []event.Entry) (ids []event.ID) {
	for i := range entries {
		e := entries[i].Event
		if at, had := e.CutVoidStamp(); had {
			q.NoteVoid(at, e.ID)
		}
		q.HoldAll([]event.Event{e})
		ids = append(ids, e.ID)
	}
	return ids
}

func (s *Salvager) undecided(id event.ID) bool {
	return !s.history.HasEvent(id) && !s.history.Roster.Rejected(id)
}

// copiesOf counts the phones that can be relied on to keep an excluded run.
func (s *Salvager) copiesOf(mark runstore.Mark) (copies int) {
	for _, h := range s.clients.All {
		if s.clients.Counts(h) && slices.Contains(s.held.Of(h).Marks, mark) {
			copies++
		}
	}
	return copies
}

// isSafeDocket reports whether a mark is that of a docket which enough phones keep, besides any that are leaving.
func (s *Salvager) isSafeDocket(mark runstore.Mark) bool {
	return slices.ContainsFunc(s.dockets.items, func(it runstore.Item) bool { return it.Mark() == mark }) && s.copiesOf(mark) >= event.SafeCopies
}

// Uncopied counts the undecided events whose dockets are on too few phones.
func (s *Salvager) Uncopied() int {
	n := len(s.dockets.unsealed)
	for _, it := range s.dockets.items {
		n += s.uncopiedIn(it.Mark())
	}
	return n
}

func (s *Salvager) uncopiedIn(mark runstore.Mark) (n int) {
	if s.copiesOf(mark) >= event.SafeCopies {
		return 0
	}
	for _, id := range s.examined[mark] {
		if s.undecided(id) {
			n++
		}
	}
	return n
}

// SpreadDockets sends those that are on too few phones to more.
func (s *Salvager) SpreadDockets(now time.Duration, send func(*clients.Session, run.Run)) {
	for _, it := range s.history.Runs.Withheld() {
		if !run.IsDocket(it.Span) || s.uncopiedIn(it.Mark()) == 0 {
			continue
		}
		for _, c := range s.keepersFor(it, now) {
			s.askedOf(c.Client).offered[it.Mark()] = now
			if r, err := s.history.Runs.Read(it); err == nil {
				send(c, r)
			} else if !errors.Is(err, store.ErrUnreadable) {
				s.docketAgain(it)
				break
			}
		}
	}
}

// keepersFor picks the phones that a docket should be sent to now: those with the fewest, of the ones that have room.
func (s *Salvager) keepersFor(it runstore.Item, now time.Duration) (keepers []*clients.Session) {
	mark := it.Mark()
	wanted := event.SafeCopies - s.copiesOf(mark)
	for c := range s.clients.Online {
		x := s.askedOf(c.Client)
		switch at, offered := x.offered[mark]; {
		case !s.clients.Counts(c.Client) || slices.Contains(x.Marks, mark):
		case offered && now-at < offerLasts:
			wanted--
		case (!offered || now-at >= askAgainEvery) && c.Client.Space.Free >= int64(it.Size):
			keepers = append(keepers, c)
		}
	}
	load := func(c *clients.Session) int { return len(s.held.Of(c.Client).Marks) + len(s.held.Of(c.Client).offered) }
	slices.SortStableFunc(keepers, func(a, b *clients.Session) int { return load(a) - load(b) })
	return keepers[:min(max(wanted, 0), len(keepers))]
}

// docketAgain replaces a damaged docket, from the queue's own records.
func (s *Salvager) docketAgain(damaged runstore.Item) {
	s.history.Runs.DeleteWithheld([]runstore.Mark{damaged.Mark()})
	s.dockets.items = slices.DeleteFunc(s.dockets.items, func(it runstore.Item) bool { return it.Key == damaged.Key })
	void, _ := s.queue.Voids() // the events matter more
	was := firstVoids(void)
	for _, id := range s.examined[damaged.Mark()] {
		delete(s.dockets.ids, id)
		if e, err := s.queue.Read(id); err == nil {
			s.Docket(e, was[id])
		}
	}
}

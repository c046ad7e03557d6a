package review

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// A held event outlives its server because the phone that brought it keeps it. One that is imported has no such phone. So the
// server seals it in a docket, and keeps that on three phones until it is accepted. From there on a docket is an excluded run
// like any other: it is reported, fetched, put in files and released in the same ways. The roster names those events, since
// a spare or a USB copy has them without their dockets.

// offerLasts is how long a phone has to report a docket that it was sent, before another is asked too.
const offerLasts = 5 * time.Second

// stuckAfter leaves time for a few rounds of offers.
const stuckAfter = 3 * offerLasts

// strayBytes bounds what is sealed again in one round, since the server does nothing else meanwhile.
const strayBytes = 256 << 10

// dockets is those on this server's disk.
type dockets struct {
	items    []runstore.Item              // those that have been examined
	ids      map[event.ID][]runstore.Mark // the dockets of each of their events; none for an unsealed one
	unsealed []event.Event
	unlisted []stretch.Range // the roster may not name these yet
	checked  [2]int          // how many events were held, and how many named, when none last lacked its docket
	uncopied int             // as of the last spreading
	gainedAt time.Duration   // when that last fell, or was zero
}

// Docket has a held event go in a docket, unless it is in one. The position is zero if no revoked server stamped it.
func (s *Salvager) Docket(e event.Event, void event.Position) {
	if _, has := s.dockets.ids[e.ID]; has || !s.undecided(e.ID) {
		return
	}
	if void.Seq != 0 {
		e.NoteVoidStamp(void)
	}
	s.dockets.ids[e.ID] = nil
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
	it := runstore.ItemOf(r)
	mark := it.Mark()
	if s.examined[mark] == nil {
		s.examined[mark] = ids
		s.dockets.items = append(s.dockets.items, it)
	}
	for _, id := range ids {
		if !slices.Contains(s.dockets.ids[id], mark) {
			s.dockets.ids[id] = append(s.dockets.ids[id], mark)
			s.dockets.unlisted = append(s.dockets.unlisted, stretch.Only(id))
		}
	}
}

// TakeUnlisted is the events of dockets that the caller should put on the roster.
func (s *Salvager) TakeUnlisted() stretch.Ranges {
	unlisted := s.dockets.unlisted
	s.dockets.unlisted = nil
	return stretch.RangesOf(unlisted...).Minus(s.history.Roster.Docketed())
}

// DocketStrays has the held events that the roster names go in new dockets, if no phone within reach has their old ones.
func (s *Salvager) DocketStrays() {
	docketed := s.history.Roster.Docketed()
	state := [2]int{s.queue.Count(), docketed.Len()}
	if len(docketed) == 0 || state == s.dockets.checked || s.Busy() {
		return
	}
	void, _ := s.queue.Voids() // the events matter more
	was, room := firstVoids(void), strayBytes
	s.dockets.checked = state
	for _, id := range s.queue.IDs() {
		if _, has := s.dockets.ids[id]; has || !docketed.Has(id) || !s.undecided(id) {
			continue
		}
		s.dockets.checked = [2]int{}
		if room <= 0 {
			return
		}
		if e, err := s.queue.Read(id); err == nil {
			s.Docket(e, was[id])
			room -= len(e.Body)
		}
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

func (s *Salvager) unaccepted(id event.ID) bool { return !s.history.HasEvent(id) }

func (s *Salvager) undecided(id event.ID) bool {
	return s.unaccepted(id) && !s.history.Roster.Rejected(id)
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
	return s.isDocket(mark) && s.copiesOf(mark) >= event.SafeCopies
}

func (s *Salvager) isDocket(mark runstore.Mark) bool {
	return slices.ContainsFunc(s.dockets.items, func(it runstore.Item) bool { return it.Mark() == mark })
}

// Uncopied counts the undecided events whose dockets are on too few phones.
func (s *Salvager) Uncopied() int {
	n := len(s.dockets.unsealed)
	for _, it := range s.dockets.items {
		n += s.uncopiedIn(it.Mark(), s.undecided)
	}
	return n
}

func (s *Salvager) uncopiedIn(mark runstore.Mark, counts func(event.ID) bool) (n int) {
	if s.copiesOf(mark) >= event.SafeCopies {
		return 0
	}
	safe := map[runstore.Mark]bool{mark: false}
	isSafe := func(other runstore.Mark) bool {
		if _, counted := safe[other]; !counted {
			safe[other] = s.copiesOf(other) >= event.SafeCopies
		}
		return safe[other]
	}
	for _, id := range s.examined[mark] {
		if counts(id) && !slices.ContainsFunc(s.dockets.ids[id], isSafe) {
			n++
		}
	}
	return n
}

// SpreadDockets sends those that are on too few phones to more. Rejected events count, since they can still be accepted.
func (s *Salvager) SpreadDockets(now time.Duration, send func(*clients.Session, run.Run)) {
	before := s.dockets.uncopied
	if s.dockets.uncopied = s.Uncopied(); before == 0 || s.dockets.uncopied < before {
		s.dockets.gainedAt = now
	}
	for _, it := range s.history.Runs.Withheld() {
		if !run.IsDocket(it.Span) || s.uncopiedIn(it.Mark(), s.unaccepted) == 0 {
			continue
		}
		for _, c := range s.keepersFor(it, now) {
			if r, err := s.history.Runs.Read(it); err == nil {
				s.askedOf(c.Client).offered[it.Mark()] = now
				send(c, r)
			} else if !errors.Is(err, store.ErrUnreadable) {
				s.dropDocket(it)
				break
			}
		}
	}
}

// Stuck is Uncopied, if the phones have taken none of those for a while.
func (s *Salvager) Stuck(now time.Duration) int {
	if now-s.dockets.gainedAt < stuckAfter {
		return 0
	}
	return s.dockets.uncopied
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

// dropDocket deletes a damaged one. It is fetched again, or else its events are strays.
func (s *Salvager) dropDocket(damaged runstore.Item) {
	mark := damaged.Mark()
	s.history.Runs.DeleteWithheld([]runstore.Mark{mark})
	s.dockets.items = slices.DeleteFunc(s.dockets.items, func(it runstore.Item) bool { return it.Key == damaged.Key })
	for _, id := range s.examined[mark] {
		delete(s.dockets.ids, id)
	}
	delete(s.examined, mark)
	s.dockets.checked = [2]int{}
}

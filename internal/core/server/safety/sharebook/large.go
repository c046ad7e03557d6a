package sharebook

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Large gets each large body on to three phones, while they have room for that. Such bodies have a part of each phone's
// room to themselves, so photos cannot crowd out the rest of the record.
type Large struct {
	accounts   *Accounts
	replicator *replication.Replicator
	lanes      *delivery.Lanes
	sealer     *delivery.Sealer

	items     []runstore.Item // the run store's, when positions was worked out
	positions event.Spans
	// given is those that a phone has been seen to keep. Unless it is still gathering, it may have been called safe, so it is
	// always repaired.
	given event.Spans
	// gathering is the new ones that have been sent to some phones, and never yet to enough.
	gathering event.Spans
	// waiting is those that the last round left short of copies for want of a phone to take them.
	waiting   []shareplan.Large
	budget    budget // as of that round
	takerCame bool   // a phone that could take one of those has reported since
	// own is those that this server has stamped since it started. Of the others it does not know who has kept them.
	own event.Spans
	// short is those that had too few copies and shares at the last round.
	short event.Spans
	// crowdedOut is the new ones that too few phones have room for.
	crowdedOut   event.Spans
	crowdedBytes int64
	due          int64 // the bytes that each phone is to have in shares of them
	spreadAt     time.Duration
	busy         bool // the last round sent some, or had to put some off

	elsewhereTold clients.Notes[*clients.Session, event.Spans]
	toldElsewhere bool // some session may have been told of any
}

// largeHeld is one phone's large bodies.
type largeHeld struct {
	bytes      int64            // of its copies, those that it is being sent, and as much of its shares as it cannot give up
	plainBytes int64            // the same, without its shares
	coming     event.Spans      // sent, and not yet confirmed
	over       *clients.Session // the session that those were sent on
	cutOff     event.Spans      // those that were coming when a session ended
	excess     event.Spans      // the copies that take the room of its records, and so should move to other phones

	shares, otherShares share.Holdings // as for pages
}

// NewLarge returns a Large that sends to a replicator's keepers.
func NewLarge(accounts *Accounts, replicator *replication.Replicator, lanes *delivery.Lanes, sealer *delivery.Sealer) *Large {
	return &Large{accounts: accounts, replicator: replicator, lanes: lanes, sealer: sealer}
}

// Positions is those of the large bodies that are stored.
func (l *Large) Positions() event.Spans {
	items := l.accounts.history.Runs.Large()
	unchanged := len(items) == len(l.items) && (len(items) == 0 || &items[0] == &l.items[0])
	if unchanged {
		return l.positions
	}
	l.items = items
	l.positions = nil
	for _, it := range items {
		l.positions = l.positions.Extend(it.Span)
	}
	l.own = l.own.Union(l.positions.OfTerm(l.accounts.history.Term()))
	l.busy = true
	l.replicator.MirrorsLackSome()
	return l.positions
}

// NeverKept is those of the crowded out that are known never to have been safe. One from before the server's start may be
// safe on phones that are away.
func (l *Large) NeverKept() event.Spans { return l.crowdedOut.Intersect(l.own) }

// Short is the large bodies that the last round found to need more copies.
func (l *Large) Short() event.Spans { return l.short }

// CrowdedOut is the new large bodies that too few phones have room for.
func (l *Large) CrowdedOut() event.Spans { return l.crowdedOut }

// PlainBytes is how much of a phone's room its copies of large bodies take.
func (l *Large) PlainBytes(h *clients.Client) int64 { return l.accounts.phones.Of(h).large.plainBytes }

// Due reports whether it is time to call Spread. It is told whether history is coming in, which goes first.
func (l *Large) Due(fetching bool) bool {
	a := l.accounts
	if len(l.Positions()) == 0 {
		l.crowdedOut, l.short = nil, nil
		return false
	}
	pause := replication.CensusEvery * time.Duration(1+len(a.clients.All)/500)
	if l.busy {
		pause = replication.CopyEvery
	}
	return (l.takerCame || a.clock.Now.Mono-l.spreadAt >= pause) && !a.clients.NoCustody && !fetching
}

// NoteReport brings the next round forward if a phone could take a body that is waiting. One in a pocket may be asleep
// again before the usual time.
func (l *Large) NoteReport(c *clients.Session) {
	if len(l.waiting) > 0 && !l.takerCame && c.Client.Keeps() && l.lanes.Idle(c, delivery.Blobs) && !l.replicator.Resting(c) {
		l.takerCame = slices.ContainsFunc(l.waiting, l.taker(c.Client, l.budget).Takes)
	}
}

// Spread sends the large bodies that are short of copies, repairs first. It is told which of them any phone has reported
// shares of, and whether it is early: phones that may keep anything have yet to report, or to send the pictures of a rebuild.
func (l *Large) Spread(coded event.Spans, early bool) {
	a := l.accounts
	l.spreadAt = a.clock.Now.Mono
	l.busy, l.takerCame = false, false
	pages, _ := a.Catalogue()
	l.budget = l.budgetFor(pages)
	album := a.album()
	short, misplaced := l.shortOfCopies(coded, album)
	var spans []event.Span
	for _, body := range short {
		spans = append(spans, body.Span)
	}
	l.short = event.SpansOf(spans...)
	counted := l.takers(l.budget)
	l.noteCrowded(short, counted)

	sessions := slices.DeleteFunc(slices.Collect(l.replicator.Keepers), func(c *clients.Session) bool {
		return !l.lanes.Idle(c, delivery.Blobs) || len(a.phones.Of(c.Client).large.coming) > 0
	})
	takers := make([]shareplan.Taker, len(sessions))
	for i, c := range sessions {
		takers[i] = l.taker(c.Client, l.budget)
	}
	chosen := l.place(short, takers, early, len(counted))
	for _, body := range misplaced {
		if !early {
			choose(chosen, takers, body.item, shareplan.Place(body.Large, takers))
		}
	}
	l.placeInSecondWard(chosen, takers, album)
	made := delivery.Sources{}
	for i, items := range chosen {
		l.send(made, sessions[i], items)
	}
}

// place chooses the bodies that each taker is sent. A new body goes to none unless the counted phones have room for all
// its copies, since fewer would take room and not make it safe.
func (l *Large) place(short []shortBody, takers []shareplan.Taker, early bool, counted int) [][]runstore.Item {
	chosen := make([][]runstore.Item, len(takers))
	var gathering event.Spans
	l.waiting = nil
	for _, body := range short {
		// An old body waits for the phones that have not been heard, which may have it or have the room for it.
		heldBack := early && !l.replicator.Unsafe().Covers(body.Span)
		heldBack = heldBack || l.crowdedOut.Covers(body.Span) || !body.Repair && counted < event.SafeCopies
		var picked []int
		if !heldBack {
			picked = shareplan.Place(body.Large, takers)
		}
		if body.Copies+len(picked) < event.SafeCopies {
			if !heldBack {
				l.waiting = append(l.waiting, body.Large)
			}
			if !body.Repair && (len(picked) > 0 || l.gathering.Covers(body.Span)) {
				gathering = gathering.Extend(body.Span)
			}
		}
		choose(chosen, takers, body.item, picked)
	}
	l.gathering = gathering
	return chosen
}

// choose adds a body to what some takers are to be sent, and closes the list of any that then has a round's worth.
func choose(chosen [][]runstore.Item, takers []shareplan.Taker, body runstore.Item, picked []int) {
	for _, i := range picked {
		chosen[i] = append(chosen[i], body)
		if bytesOf(chosen[i]) >= replication.RecopyBytes {
			takers[i].Free = 0
		}
	}
}

// send sends large bodies as they are stored, after any index that must be shown before them.
func (l *Large) send(made delivery.Sources, c *clients.Session, items []runstore.Item) {
	if len(items) == 0 {
		return
	}
	var spans []event.Span
	for _, it := range items {
		spans = append(spans, it.Span)
	}
	set := event.SpansOf(spans...)
	indexes := l.replicator.IndexAhead(made, c, set)
	for _, it := range items {
		l.lanes.Add(c, delivery.Blobs, delivery.Runs(wire.Runs{Keep: true}, append(indexes, l.sealer.Stored(it))...))
		indexes = nil
	}
	bytes := bytesOf(items)
	c.Client.Space.Free -= bytes
	c.Awaited = l.accounts.clock.Now.Mono
	held := &l.accounts.phones.Of(c.Client).large
	held.bytes += bytes
	held.plainBytes += bytes
	held.coming = set
	held.over = c
	l.busy = true
}

func bytesOf(items []runstore.Item) (bytes int64) {
	for _, it := range items {
		bytes += int64(it.Size)
	}
	return bytes
}

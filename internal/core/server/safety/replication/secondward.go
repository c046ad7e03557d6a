package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A write does not wait for a second ward that is out of reach, and when a server returns one ward's phones may well answer
// first. The other wards drop the copies that they carry once it is safe. So it gets a fourth keeper, as soon as one of them can
// take it. A server that has just started does not know which entries those are, and works that out from the phones' reports.

// A fourth copy leaves this part of a phone's room for new writes. One from before the server's start leaves ReserveShare,
// since a sync may have released that very entry to make room.
const fourthCopyReserve = 16

// secondWardEvery is how often such a keeper is looked for, for each five hundred phones.
const secondWardEvery = 500 * time.Millisecond

// oneWard is the entries that became safe with their keepers in one ward.
type oneWard struct {
	entries event.Spans
	dueAt   time.Duration
	// Those that were here at the last look are left to the syncs at the next. A phone that has been away so long syncs as it connects.
	older  event.Spans
	lookAt time.Duration
	// inheritUntil is when the entries from before the server's start are left to the syncs too. It is zero until the first look.
	inheritUntil time.Duration
	settled      event.Spans // those of them that two wards have been seen to hold
	atRest       bool        // no phone in reach needed any of them at the last look, and none has reported since

	keeper *clients.Session // the last that was sent some
	sent   event.Spans
	sentAt time.Duration
}

// keptByWard is those of some positions that each ward has a keeper of, among some phones.
func (r *Replicator) keptByWard(among []*clients.Client, set event.Spans) map[string]event.Spans {
	byWard := map[string]event.Spans{}
	for _, h := range among {
		if h.Member.Ward == noWard {
			continue
		}
		if kept := r.clients.Kept(h, set); len(kept) > 0 {
			ward := wardOf(h)
			byWard[ward] = byWard[ward].Union(kept)
		}
	}
	return byWard
}

func inTwo(byWard map[string]event.Spans) event.Spans {
	return shareplan.LayersOf(slices.Collect(maps.Values(byWard)), 2).Top()
}

// noteKeepers takes some entries that have just become safe on some phones.
func (r *Replicator) noteKeepers(among []*clients.Client, safe event.Spans) {
	if safe = safe.Minus(inTwo(r.keptByWard(among, safe))); len(safe) > 0 {
		r.oneWard.entries = r.oneWard.entries.Union(safe)
	}
}

// SecondWardDue reports whether it is time for SpreadToSecondWard.
func (r *Replicator) SecondWardDue() bool {
	w := &r.oneWard
	return (len(w.entries) > 0 || r.inheriting()) && r.now() >= w.dueAt && !r.clients.NoCustody
}

func (r *Replicator) inheriting() bool {
	w := &r.oneWard
	return !w.atRest && (w.inheritUntil == 0 || r.now() < w.inheritUntil)
}

// findInherited gives the recent entries from before the server's start that are not known to be in two wards. The sure ones have three
// keepers. Any other may have a keeper that has yet to report, so it waits for the rebuild, and goes only to a ward that has never
// had it. That ward's next sync would bring it in any case.
func (r *Replicator) findInherited(round Round) (sure, unsure event.Spans, hasHad map[string]event.Spans) {
	w := &r.oneWard
	open := r.history.Extent.Minus(r.stampedHere).Minus(r.unsafe).Minus(w.settled).Minus(round.Thick)
	if len(open) > 0 {
		open = open.Intersect(round.Recent()) // the rest is where syncs have put it
	}
	if len(open) == 0 {
		return nil, nil, nil
	}
	var copies []event.Spans
	for _, h := range r.clients.All {
		if kept := r.clients.Kept(h, open); len(kept) > 0 {
			copies = append(copies, kept)
		}
	}
	kept := shareplan.LayersOf(copies, event.SafeCopies)
	has, hasHad := map[string]event.Spans{}, map[string]event.Spans{}
	for _, h := range r.clients.All {
		if h.Member.Ward != noWard && r.clients.Counts(h) {
			ward, whole := wardOf(h), open.Intersect(h.Holdings.Whole)
			has[ward] = has[ward].Union(whole)
			hasHad[ward] = hasHad[ward].Union(whole).Union(open.Intersect(h.Holdings.Paged))
		}
	}
	w.settled = w.settled.Union(inTwo(has))
	if sure = kept.Top().Minus(w.settled); !round.Rebuilding {
		unsure = open.Minus(sure).Minus(inTwo(hasHad))
	}
	return sure, unsure, hasHad
}

// hasTwoWards reports whether the roster has phones of two wards, whether or not they are in reach.
func (r *Replicator) hasTwoWards() bool {
	first := noWard
	return slices.ContainsFunc(r.history.Roster.Members(), func(m roster.Member) bool {
		if !clients.Expected(m) || m.Ward == noWard {
			return false
		}
		first = cmp.Or(first, m.Ward)
		return m.Ward != first && words.WardKey(m.Ward) != words.WardKey(first)
	})
}

// SpreadToSecondWard has one delivery on its way at a time.
func (r *Replicator) SpreadToSecondWard(round Round) {
	w := &r.oneWard
	if w.dueAt = r.now() + secondWardEvery*time.Duration(1+len(r.clients.All)/500); r.now() >= w.lookAt {
		w.entries = w.entries.Minus(w.older)
		w.older, w.lookAt = w.entries, r.now()+awaitedFor
	}
	w.inheritUntil = cmp.Or(w.inheritUntil, r.now()+awaitedFor)
	if !inTwoWards(r.clients.Online) && !r.hasTwoWards() {
		return
	}
	var sure, unsure event.Spans
	var hasHad map[string]event.Spans
	if r.inheriting() {
		sure, unsure, hasHad = r.findInherited(round)
	}
	wanted := w.entries.Union(sure).Union(unsure)
	byWard := r.keptByWard(r.clients.All, wanted)
	wanted = r.history.Ledger.Held(round.withoutLarge(wanted.Minus(inTwo(byWard))))
	w.entries = w.entries.Intersect(wanted)
	failed := w.keeper
	if len(w.sent.Intersect(wanted)) == 0 {
		failed = nil
	} else if r.now()-w.sentAt < recopyPatience && !failed.Closed && !failed.Stalled {
		return
	}
	w.keeper, w.sent, w.atRest = nil, nil, !round.Rebuilding
	if wanted = r.copiable(wanted); len(wanted) == 0 {
		return
	}
	for c := range r.Keepers {
		h := c.Client
		if h.Member.Ward == noWard {
			continue
		}
		lacked := wanted.Minus(byWard[wardOf(h)]).Minus(unsure.Intersect(hasHad[wardOf(h)])).Minus(c.Released)
		reserve := h.Space.Room / ReserveShare
		if fresh := lacked.Intersect(w.entries); len(fresh) > 0 {
			lacked, reserve = fresh, h.Space.Room/fourthCopyReserve
		}
		room := min(h.Space.Free-h.Space.Owed-reserve, RecopyBytes)
		if len(lacked) == 0 || room <= 0 || round.PhonesFull {
			continue
		}
		if w.atRest = false; c != failed && r.lanes.Idle(c, delivery.Bulk) {
			w.keeper, w.sentAt = c, r.now()
			if w.sent = r.sendCopies(delivery.Sources{}, c, delivery.Bulk, lacked, room, false); len(w.sent) > 0 {
				return
			}
		}
	}
}

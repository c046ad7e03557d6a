package record

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// A record names by id the unstamped records that its author was shown. A server stamps an outage's writes phone by phone,
// so history can list a record before one that it names. This file puts such records back in the order of their writing.

// Names reports whether the record has an edge to another.
func (r *Record) Names(other *Record) bool { return r.Entry.Fields.HasEdgeTo(other.ID) }

// inCausalOrder moves each record after those that it names, where a wrong clock has put it before them.
// The result may be h itself.
func (h History) inCausalOrder() History {
	if !slices.ContainsFunc(h, func(r *Record) bool { return r.Entry.Fields != "" }) {
		return h
	}
	named := map[event.ID]bool{}
	for _, r := range h {
		if named[r.ID] {
			return h.sortedByEdges()
		}
		for id := range r.Entry.Fields.Edges() {
			named[id] = true
		}
	}
	return h
}

// sortedByEdges is a topological sort. Edges that form a ring, which no honest phone writes, are broken where they are met.
func (h History) sortedByEdges() History {
	byID := make(map[event.ID]*Record, len(h))
	previous := make(map[*Record]*Record, len(h)) // of the same phone; a record is taken out once it has been visited
	latest := map[event.PhoneID]*Record{}
	for _, r := range h {
		byID[r.ID], previous[r] = r, latest[r.ID.Phone]
		latest[r.ID.Phone] = r
	}
	sorted := make(History, 0, len(h))
	var visit func(*Record)
	visit = func(r *Record) {
		before, waiting := previous[r]
		if !waiting {
			return
		}
		delete(previous, r)
		visit(before)
		for id := range r.Entry.Fields.Edges() {
			visit(byID[id])
		}
		sorted = append(sorted, r)
	}
	for _, r := range h {
		visit(r)
	}
	return sorted
}

// waited reports whether the record has no stamp, or was written when it could get none.
func (r *Record) waited() bool {
	return r.Position.Seq == 0 || r.Entry.Fields.WrittenWhile(event.NoServer)
}

// Before orders records for the fold. That is as history lists them, unless one was written with no server. Its stamp then
// says nothing, so the two go by what their authors knew of, or else by their clocks.
func (r *Record) Before(other *Record) bool {
	postdates := func(a, b *Record) bool { return a.Names(b) || b.Position.Seq != 0 && a.Entry.Postdates(b.Entry) }
	switch {
	case r.ID.Phone == other.ID.Phone || r.Entry == nil || other.Entry == nil || !r.waited() && !other.waited():
		return r.ListedBefore(other)
	case postdates(r, other):
		return false
	case postdates(other, r):
		return true
	}
	return cmp.Or(cmp.Compare(r.Written(), other.Written()), r.ID.Compare(other.ID)) < 0
}

// inFoldOrder sorts a chain by Before, so that it reads the same before and after its records are stamped, in any order.
func (h History) inFoldOrder() History {
	if !slices.ContainsFunc(h, (*Record).waited) {
		return h.inCausalOrder()
	}
	// Each phone's stamped records keep their order, and so do each boot's unstamped ones.
	lanes := map[event.ID]History{}
	for _, r := range h {
		lane := event.ID{Phone: r.ID.Phone}
		if r.Position.Seq == 0 {
			lane = r.ID.OfBoot()
		}
		lanes[lane] = append(lanes[lane], r)
	}
	var all []History // one for each phone, so that no other's records can come between its boots
	for _, lane := range slices.SortedFunc(maps.Keys(lanes), event.ID.Compare) {
		if last := len(all) - 1; last >= 0 && all[last][0].ID.Phone == lane.Phone {
			all[last] = Weave(all[last], lanes[lane])
		} else {
			all = append(all, lanes[lane])
		}
	}
	return WeaveAll(all).inCausalOrder()
}

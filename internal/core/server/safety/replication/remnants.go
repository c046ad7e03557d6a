package replication

import (
	"slices"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// inRemnants is the positions whose scattered bodies are on three phones, with the holes between them.
func (r *Replicator) inRemnants() event.Spans {
	var sets []event.Spans
	for _, h := range r.clients.All {
		if len(h.Remnants) > 0 && r.clients.Counts(h) {
			sets = append(sets, r.history.InRemnants(h.Remnants))
		}
	}
	return shareplan.LayersOf(sets, event.SafeCopies).Top()
}

// lessRemnants leaves out of a set the pages in which it has only bodies that are safe in remnants.
func (r *Replicator) lessRemnants(set event.Spans) event.Spans {
	safe := set.Intersect(r.inRemnants())
	for _, page := range safe.Pages() {
		if part := safe.Within(page); r.history.Ledger.CountHeld(part) == part.Len() {
			set = set.Minus(part)
		}
	}
	return set
}

// offerRemnants gives each idle keeper one delivery of the scattered pages that are short of copies.
func (m *Recopier) offerRemnants(mending Mending) {
	r := m.replicator
	if len(m.lone) == 0 {
		return
	}
	keepers := slices.Collect(r.Keepers)
	has := map[*clients.Client]event.Spans{}
	for _, h := range r.clients.All {
		if r.clients.Counts(h) {
			has[h] = r.history.InRemnants(h.Remnants)
		}
	}
	room := map[*clients.Session]int64{}
	for c := range r.clients.Online {
		k := r.keepers.Of(c)
		if r.Overdue(c, delivery.Bulk) || !c.Client.Keeps() {
			k.remnants = nil
		}
		k.remnants = slices.DeleteFunc(k.remnants, has[c.Client].Overlaps)
		if len(k.remnants) == 0 && r.lanes.Idle(c, delivery.Bulk) && c.Client.Member.Role.Reads() { // slices are not encrypted
			room[c] = roomForScraps(c.Client, mending)
		}
	}
	sent := map[*clients.Session]int64{}
	for _, page := range slices.Backward(m.lone.Pages()) {
		items := r.history.Remnants(page)
		size := runstore.Bytes(items)
		if size == 0 || size > wire.MaxTransfer || slices.Contains(mending.Compacting, page) || !r.checkable(items) {
			continue
		}
		counts := func(h *clients.Client) bool {
			return has[h].Overlaps(page) || h.Session != nil && slices.Contains(r.keepers.Of(h.Session).remnants, page)
		}
		copies, _ := r.clients.Answered(counts)
		for _, c := range formerKeepersFirst(keepers, page) {
			h := c.Client
			fits := sent[c] < RecopyBytes && sent[c]+size <= room[c] && len(h.Remnants)+len(items) <= wire.MaxRemnants
			if copies < event.SafeCopies && fits && !counts(h) {
				r.sendStored(c, items)
				k := r.keepers.Of(c)
				k.remnants = append(k.remnants, page)
				h.Space.Free -= size
				sent[c] += size
				copies++
			}
		}
	}
}

// roomForScraps is what a phone has for copies of what is left of a page. Those were saved records, so like any others they may
// take the room that a full site keeps for repairs. While the rest of their pages may be on its way, they get only room to spare.
func roomForScraps(h *clients.Client, mending Mending) int64 {
	room := h.Space.Free - h.Space.Owed
	if mending.Expecting {
		room -= max(h.Space.Room, h.Space.Free) / ReserveShare
	}
	return room
}

// checkable reports whether a phone could check some runs, as it cannot if the opening of their term is lost.
func (r *Replicator) checkable(items []runstore.Item) bool {
	return !slices.ContainsFunc(items, func(it runstore.Item) bool {
		return !r.history.Opened(it.Span.Term) || !r.history.Opened(it.Signer)
	})
}

// formerKeepersFirst starts with the phones that keep less of a page than is now here. They give that up for the new.
func formerKeepersFirst(keepers []*clients.Session, page event.Span) []*clients.Session {
	var former, others []*clients.Session
	for _, c := range keepers {
		if slices.ContainsFunc(c.Client.Remnants, func(kept runstore.Remnant) bool { return page.Covers(kept.Span) }) {
			former = append(former, c)
		} else {
			others = append(others, c)
		}
	}
	return append(former, others...)
}

func (r *Replicator) sendStored(c *clients.Session, items []runstore.Item) {
	var from []delivery.Source
	for _, it := range items {
		from = append(from, r.sealer.Stored(it))
	}
	r.lanes.Add(c, delivery.Bulk, delivery.Remnants(from...))
}

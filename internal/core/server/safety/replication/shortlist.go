package replication

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

// A shortlist is the holders that have some of a set of positions, or have been sent some. Few of a large site's
// phones do, and counting copies over all of them would fill the server's thread.
type shortlist struct {
	holders []*clients.Client
	listed  map[*clients.Client]bool
	of      event.Spans // the set, when the list was last brought up to date
	extent  event.Spans // the server's, at that time
}

func (l *shortlist) add(h *clients.Client) {
	if l.listed == nil {
		l.listed = map[*clients.Client]bool{}
	}
	if !l.listed[h] {
		l.listed[h] = true
		l.holders = append(l.holders, h)
	}
}

// involve notes that a holder has been sent something, or has said what it has.
func (r *Replicator) involve(h *clients.Client) {
	r.indexHolders.add(h)
	r.copiers.add(h)
	r.liveCopiers.add(h)
}

// narrow brings a list up to date. A client that it has dropped can have none of the entries stamped since, or it would
// have been put back. If the set has gained older entries, any client may have those, so all are looked at again.
func (r *Replicator) narrow(l *shortlist, set event.Spans, concerned func(*clients.Client) bool) []*clients.Client {
	fresh := r.history.Extent.OfTerm(r.history.Term()).Minus(l.extent)
	if len(set.Minus(l.of).Minus(fresh)) > 0 {
		for _, h := range r.clients.All {
			l.add(h)
		}
	}
	l.of = set
	l.extent = r.history.Extent
	l.holders = slices.DeleteFunc(l.holders, func(h *clients.Client) bool {
		if !concerned(h) {
			delete(l.listed, h)
		}
		return !l.listed[h]
	})
	return l.holders
}

// amongIndexHolders is the holders that matter to the count of unnamed entries.
func (r *Replicator) amongIndexHolders() []*clients.Client {
	return r.narrow(&r.indexHolders, r.naming.unnamed, func(h *clients.Client) bool {
		return len(r.naming.unnamed.Intersect(h.Holdings.Index)) > 0 || h.Session != nil && len(r.naming.unnamed.Intersect(r.keepers.Of(h.Session).named)) > 0
	})
}

// amongCopiers is the holders that matter to the count of unsafe entries.
func (r *Replicator) amongCopiers() []*clients.Client { return r.copiersOf(&r.copiers, r.unsafe) }

// copiersOf is the holders that have, or are being sent, a copy of any of a set.
func (r *Replicator) copiersOf(l *shortlist, set event.Spans) []*clients.Client {
	return r.narrow(l, set, func(h *clients.Client) bool {
		return len(set.Intersect(h.Holdings.Whole)) > 0 || h.Session != nil && len(set.Intersect(r.keepers.Of(h.Session).promised)) > 0
	})
}

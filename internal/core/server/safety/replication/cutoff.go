package replication

import (
	"cmp"
	"iter"
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/model/event"
)

// A download goes on from where it was cut only if it is the same bytes. So the copies that a phone's connection left
// unconfirmed are sent to it again by themselves, with nothing that has been written since.

// noteCutOff is called as a session ends. The oldest unfinished copies keep their place until they are through.
func (r *Replicator) noteCutOff(c *clients.Session) {
	k := r.keepers.Of(c)
	unconfirmed := k.promised.Union(k.recopies)
	if c.Client == nil || len(unconfirmed) == 0 {
		return
	}
	if cutOff := r.cutOff.Of(c.Client); len(cutOff.Intersect(unconfirmed)) == 0 {
		*cutOff = unconfirmed
		r.wereCut.add(c.Client)
	}
}

// nextCopies is as fitting, but gives only the copies that were cut off, if the set has any.
func (r *Replicator) nextCopies(h *clients.Client, set event.Spans, limit int64, phonesFull bool) (event.Spans, int64) {
	fits, bytes := r.fitting(h, set, limit, phonesFull)
	if again := fits.Intersect(*r.cutOff.Of(h)); len(again) > 0 {
		return r.fitting(h, again, limit, phonesFull)
	}
	return fits, bytes
}

// keepersFor is Keepers, but with those first that have got furthest with a copy of some of a set. If each connection
// went to a new keeper, none might ever have it all.
//
// If the set has already waited for a late keeper, the phones that spoke last come next. Others may be frozen too,
// and finding that out one at a time would cost a wait for each.
func (r *Replicator) keepersFor(set event.Spans, overdue bool) iter.Seq[*clients.Session] {
	begun := func(c *clients.Session) int {
		if c == nil || len(r.cutOff.Of(c.Client).Intersect(set)) == 0 {
			return 0
		}
		return c.Peer.Resumable(r.now())
	}
	if !overdue && !slices.ContainsFunc(r.wereCut.holders, func(h *clients.Client) bool { return begun(h.Session) > 0 }) {
		return r.Keepers
	}
	keepers := slices.Collect(r.Keepers)
	slow := len(keepers) // they are last, and stay so
	for slow > 0 && keepers[slow-1].Client.Slow() {
		slow--
	}
	for _, alike := range [][]*clients.Session{keepers[:slow], keepers[slow:]} {
		if overdue {
			slices.SortStableFunc(alike, func(a, b *clients.Session) int { return cmp.Compare(b.LastHeard, a.LastHeard) })
		}
		slices.SortStableFunc(alike, func(a, b *clients.Session) int { return begun(b) - begun(a) })
	}
	return slices.Values(keepers)
}

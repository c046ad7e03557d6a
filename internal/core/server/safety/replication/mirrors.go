package replication

import (
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/wire"
)

// A mirror at headquarters syncs when it is welcomed, and then only every few minutes while nothing changes. So whatever the
// server gains meanwhile is either sent to it at once, as new entries are, or it is called to sync.

func (r *Replicator) copyToMirrors(made delivery.Sources, rebuilding bool) {
	if rebuilding && len(r.unmirrored.Intersect(r.backlog)) > 0 {
		r.unmirrored = r.unmirrored.Minus(r.backlog)
		r.MirrorsLackSome()
	}
	for _, h := range r.clients.Mirrors {
		// One that has stalled is sent them too. Its next sync may be many pictures away, and it is soon dropped if it is gone.
		if c := h.Session; c != nil && c.Fenced {
			r.nameToMirror(made, c)
			r.sendCopies(made, c, delivery.Express, r.unmirrored, 0, false)
		}
	}
	r.unmirrored = nil
}

// nameToMirror sends the index of the unnamed entries that a mirror's next copies pass over. A standby that took over
// with only the later ones would have a gap that nothing could fill, though phones sent every write again.
func (r *Replicator) nameToMirror(made delivery.Sources, c *clients.Session) {
	owed := r.indexOwed(c, r.unmirrored)
	if len(owed) > 0 {
		owed = owed.Union(r.indexOwed(c, owed)) // it may arrive without the copies
		r.lanes.Add(c, delivery.Express, delivery.Runs(wire.Runs{}, r.IndexRuns(made, owed)...))
	}
	k := r.keepers.Of(c)
	k.named = k.named.Union(owed).Union(r.unmirrored).Intersect(r.naming.unnamed)
}

// MirrorsLackSome notes that the server has gained something that only a sync would bring to a mirror.
func (r *Replicator) MirrorsLackSome() { r.mirrorsLack = true }

// CallMirrors has the mirrors sync soon if they lack anything. Each is called once at most between two of its syncs.
func (r *Replicator) CallMirrors() {
	for _, h := range r.clients.Mirrors {
		if c := h.Session; r.mirrorsLack && c != nil && c.Fenced && !r.keepers.Of(c).called {
			r.keepers.Of(c).called = true
			r.lanes.Add(c, delivery.Prompt, delivery.Ready(&wire.SyncSoon{}))
		}
	}
	r.mirrorsLack = false
}

// SyncAsked notes that a client has asked for a sync, which will bring all that it was called for.
func (r *Replicator) SyncAsked(c *clients.Session) {
	r.keepers.Of(c).called = false
	r.keepers.Of(c).syncing = r.history.Extent.OfTerm(r.history.Term())
}

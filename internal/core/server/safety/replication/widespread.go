package replication

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/relay/spread"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

const (
	widespreadEvery = 2 * time.Second
	// A phone that has been silent for longer than this is not waited for. A hub makes up for that, if the server goes.
	awaitedFor = 10 * time.Minute
)

// widespread is the last result of Widespread, and when it is next worked out.
type widespread struct {
	to    event.Position
	dueAt time.Duration
	began time.Duration // when it was first worked out
	// synced is the term's entries as they were when each phone asked for its last sync that ended.
	synced clients.Notes[*clients.Client, event.Spans]
}

// SyncEnded takes a client's word that it has had the sync that it asked for.
func (r *Replicator) SyncEnded(c *clients.Session) {
	if syncing := r.keepers.Of(c).syncing; len(syncing) > 0 {
		*r.widespread.synced.Of(c.Client) = syncing
	}
}

// reach is how far a phone has the open term, whole or as its syncs left it. The index that comes with a receipt has no bodies.
func (r *Replicator) reach(h *clients.Client) uint32 {
	bySyncs := h.Holdings.Index.Intersect(*r.widespread.synced.Of(h))
	return spread.SyncedTo(bySyncs.Union(h.Holdings.Whole).OfTerm(r.history.Term())).Seq
}

// Widespread is the position up to which syncs have put the open term on enough phones, in every ward, to outlive a raid.
// Authors remember their later writes, and spread those themselves if the server goes. It is zero while there is none.
func (r *Replicator) Widespread() event.Position {
	w := &r.widespread
	if r.now() < w.dueAt {
		return w.to
	}
	if w.dueAt == 0 {
		w.began = r.now()
	}
	w.dueAt = r.now() + widespreadEvery
	term := r.history.Term()
	var reaches []uint32
	inWard := map[string]uint32{}
	for _, h := range r.clients.All {
		if h.Keeps() && h.Contact > r.clock.Present()-awaitedFor.Milliseconds() {
			reach, ward := r.reach(h), wardOf(h)
			reaches, inWard[ward] = append(reaches, reach), max(inWard[ward], reach)
		}
	}
	if len(reaches) == 0 || r.now()-w.began < awaitedFor && r.awaitsWard(inWard) {
		return w.to
	}
	slices.Sort(reaches)
	to := reaches[max(0, len(reaches)-spread.Copies)]
	for _, reach := range inWard {
		to = min(to, reach)
	}
	if to > 0 {
		w.to = event.Position{Term: term, Seq: to}
	}
	return w.to
}

// awaitsWard reports whether a ward is not among some, and has a phone that this server has yet to hear. For all that the
// server knows, that phone was in touch until it started.
func (r *Replicator) awaitsWard(counted map[string]uint32) bool {
	return slices.ContainsFunc(r.history.Roster.Members(), func(m roster.Member) bool {
		if h := r.clients.Line(m.Line); !clients.Expected(m) || m.Retiring || h != nil && h.Heard {
			return false
		}
		_, found := counted[words.WardKey(m.Ward)]
		return !found
	})
}

package replication

import (
	"time"

	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

const (
	// A count of copies visits every phone, so there is this long between counts for each hundred of them.
	countPause = 500 * time.Microsecond
	// Every phone has some of the backlog, and few have any one live write. So the backlog is counted apart, and less often.
	backlogCountPause = 10 * countPause
)

// A count is when some copies were last counted, and whether they may have changed since.
type count struct {
	last  time.Duration
	stale bool
}

func (c count) due(now, pause time.Duration) bool { return c.stale && now-c.last >= pause }

// Recount notes that some entry may have become named or safe.
func (r *Replicator) Recount() { r.liveCount.stale = true }

// Count works out which entries are now named, and returns those that have become safe. It does nothing if the last
// count is good enough. The function gives those of some entries that are safe as shares.
func (r *Replicator) Count(safeInShares func(event.Spans) event.Spans) (safe event.Spans) {
	now := r.now()
	hundreds := len(r.clients.All) / 100
	r.backlogCount.stale = r.backlogCount.stale || r.liveCount.stale
	all := r.backlogCount.due(now, time.Duration(hundreds)*backlogCountPause)
	if !all && !r.liveCount.due(now, time.Duration(hundreds)*countPause) {
		return nil
	}
	r.liveCount = count{last: now}
	r.countIndexes()
	if all {
		r.backlogCount = count{last: now}
		return r.countCopies(&r.copiers, r.unsafe, safeInShares)
	}
	return r.countCopies(&r.liveCopiers, r.unsafe.Minus(r.backlog), safeInShares)
}

func (r *Replicator) countIndexes() {
	n := &r.naming
	var indexes []event.Spans
	for _, h := range r.amongIndexHolders() {
		indexes = append(indexes, namedOn(h, n.unnamed))
	}
	enough := max(1, min(event.SafeCopies, r.history.Roster.Phones()))
	if named := shareplan.LayersOf(indexes, enough).Top(); len(named) > 0 {
		n.unnamed = n.unnamed.Minus(named)
		n.namedAt = r.now()
	}
}

func (r *Replicator) countCopies(list *shortlist, unsafe event.Spans, safeInShares func(event.Spans) event.Spans) event.Spans {
	var wholes []event.Spans
	copiers := r.copiersOf(list, unsafe)
	for _, h := range copiers {
		wholes = append(wholes, r.clients.Kept(h, unsafe))
	}
	kept := shareplan.LayersOf(wholes, event.SafeCopies).Top()
	inShares := safeInShares(unsafe)
	safe := r.history.Ledger.Held(kept).Union(inShares)
	if len(safe) > 0 {
		r.noteKeepers(copiers, safe.Minus(inShares))
		r.unsafe = r.unsafe.Minus(safe)
		r.anchor(safe)
		r.resent = r.resent.Minus(safe)
		r.backlog = r.backlog.Minus(safe)
	}
	return safe
}

// ShortOfCopies is those of some positions that the server lacks, or that fewer than three phones keep.
func (r *Replicator) ShortOfCopies(set event.Spans) event.Spans {
	var sets []event.Spans
	for _, h := range r.clients.All {
		if kept := r.clients.Kept(h, set); len(kept) > 0 {
			sets = append(sets, kept)
		}
	}
	copies := shareplan.LayersOf(sets, event.SafeCopies)
	return r.lessRemnants(set.Minus(r.history.Ledger.Held(copies.Top())))
}

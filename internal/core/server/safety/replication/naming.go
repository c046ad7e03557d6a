package replication

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// ManyUnnamed is the most entries that any receipt may name. While more than this have an index on too few phones, a few keepers are sent it and receipts wait
	// for them. Otherwise every phone in a storm would be sent the index of every other's backlog.
	ManyUnnamed = 48
	// Keepers are sent the index as soon as there is that much, and otherwise this often while it is outstanding.
	sendIndexEvery = 50 * time.Millisecond
	// While outboxes pour in, several share one message. An index of 400 entries takes a quarter more bytes for each than one of 2,000.
	sendBacklogIndexEvery = 120 * time.Millisecond
	// MostNamedAtOnce is how many of the oldest are sent, so that a keeper who takes a late one's place has a bounded amount to catch up on.
	MostNamedAtOnce = 1 << 15
	// Outboxes stop waiting for keepers that have made no progress for this long. There may be too few of them.
	namingPatience = 2 * time.Second
	// An API write of up to this many bytes goes whole with its index, unless there are more than so many of them.
	// A receipt that staff are waiting for then grows by a few milliseconds at most.
	largestWithIndex = 2 << 10
	mostWithIndex    = 32
)

// naming gets the index of each new entry on to enough phones before a later position is shown to any,
// so that a write whose reply dies with the server leaves a hole that can be named.
type naming struct {
	unnamed     event.Spans      // entries whose index too few phones have
	accounted   event.Spans      // positions of earlier terms that are in that set, or are known not to need it
	outside     event.Spans      // API writes with short bodies, of which some may be in that set
	namedAt     time.Duration    // when the unnamed last became fewer
	oldest      event.Position   // the first of the unnamed
	oldestSince time.Duration    // when it became the first
	sentIndexes delivery.Sources // the indexes that keepers have been sent, while receipts may need them too
	indexSentAt time.Duration
	indexSentTo event.Spans // what was unnamed then
}

// farBack is the positions of the newest unnamed entry's term that have more than ManyUnnamed unnamed entries before them.
func (n *naming) farBack() event.Spans {
	left := ManyUnnamed + 1
	for _, span := range n.unnamed {
		switch {
		case span.Term != n.unnamed[len(n.unnamed)-1].Term:
		case span.Len() > left:
			return event.Spans{{Term: span.Term, From: span.From + uint32(left), To: event.MaxSeq}}
		default:
			left -= span.Len()
		}
	}
	return nil
}

func namedOn(h *clients.Client, of event.Spans) event.Spans {
	if !h.Keeps() {
		return nil
	}
	return of.Intersect(h.Holdings.Index)
}

// UnnamedBefore is what a session must be given the index of before it is shown some positions: every earlier
// entry of their terms whose index too few phones have, and that it has not been given already.
func (r *Replicator) UnnamedBefore(c *clients.Session, shown event.Spans) event.Spans {
	if c.Client.Mirror == nil {
		r.inheritUnnamed(shown)
	}
	return r.naming.unnamed.Intersect(shown.FromStart()).Minus(shown).Minus(c.Client.Holdings.Index)
}

// IndexAhead is the index to send a session ahead of messages that show it some positions. That index shows positions
// too, so it includes any of those that come before its own last.
func (r *Replicator) IndexAhead(made delivery.Sources, c *clients.Session, shown event.Spans) []delivery.Source {
	owed := r.UnnamedBefore(c, shown)
	return r.IndexRuns(made, owed.Union(r.UnnamedBefore(c, owed)))
}

// inheritUnnamed takes up the naming that an earlier server, or this one before a restart, did not finish. The end of
// its term may be on this disk alone, and a phone that was shown part of that would prove the rest to exist.
func (r *Replicator) inheritUnnamed(shown event.Spans) {
	fresh := shown.Minus(shown.OfTerm(r.history.Term())).FromStart().Minus(r.naming.accounted)
	if len(fresh) == 0 {
		return
	}
	// A server that showed a phone a position had sent it the index of all before that, so those need nothing more.
	for _, h := range r.clients.All {
		if h.Mirror == nil {
			r.naming.accounted = r.naming.accounted.Union(h.Holdings.Index.FromStart()).Union(h.Shares.Spans().FromStart())
		}
	}
	fresh = fresh.Minus(r.naming.accounted).Intersect(r.history.Ledger.Known())
	r.naming.accounted = r.naming.accounted.Union(fresh)
	// No server lets naming fall further behind than this. More can seem to be unnamed until a recent keeper is heard.
	left := MostNamedAtOnce
	for _, span := range slices.Backward(fresh) {
		if left == 0 {
			break
		}
		n := min(span.Len(), left)
		span.From = span.To + 1 - uint32(n)
		r.naming.unnamed = r.naming.unnamed.Union(event.Spans{span})
		left -= n
	}
}

// IndexRuns is the index of a set of positions, in runs that are already sealed where those fit well.
func (r *Replicator) IndexRuns(made delivery.Sources, set event.Spans) (from []delivery.Source) {
	from = r.outsideBodies(made, set)
	if set.Len() > ManyUnnamed {
		bySpan := func(a, b delivery.Key) int { return event.CompareSpans(a.Span, b.Span) }
		for _, key := range slices.SortedFunc(maps.Keys(r.naming.sentIndexes), bySpan) {
			mostlyWanted := 5*set.Within(key.Span).Len() > 4*key.Span.Len()
			if key.Span.Term == r.history.Term() && key.Span.Len() > ManyUnnamed && mostlyWanted {
				from = append(from, r.naming.sentIndexes[key])
				set = set.Minus(event.Spans{key.Span})
			}
		}
	}
	for _, span := range delivery.Pieces(set, r.history.Ledger.Known().Within) {
		from = append(from, r.sealer.Sealed(made, span, run.Naming))
	}
	return from
}

// NoteOutside notes a write that the API has just had stamped.
func (r *Replicator) NoteOutside(at event.Position, body []byte) {
	if len(body) <= largestWithIndex {
		r.naming.outside = r.naming.outside.Union(event.Spans{at.Span()}).Intersect(r.naming.unnamed)
	}
}

// outsideBodies is the API writes among some unnamed positions, whole. No outbox has those. If the server died after
// their index had reached a phone and before their copies had, the next would say gaps with every phone heard.
func (r *Replicator) outsideBodies(made delivery.Sources, set event.Spans) (from []delivery.Source) {
	set = set.Intersect(r.naming.outside).Intersect(r.naming.unnamed)
	if set.Len() > mostWithIndex {
		return nil
	}
	for span := range set.ByPage() {
		from = append(from, r.sealer.Sealed(made, span, run.Whole))
	}
	return from
}

// SpreadIndexes sends keepers the index of the oldest unnamed entries, while those are too many for receipts to carry.
func (r *Replicator) SpreadIndexes() {
	n := &r.naming
	if len(n.unnamed) > 0 && n.unnamed[0].First() != n.oldest {
		n.oldest = n.unnamed[0].First()
		n.oldestSince = r.now()
	}
	maps.DeleteFunc(n.sentIndexes, func(key delivery.Key, _ delivery.Source) bool {
		return key.Span.Term != r.history.Term() || !n.unnamed.Overlaps(key.Span)
	})
	if n.unnamed.Minus(r.withheld).Len() <= ManyUnnamed {
		return
	}
	// At a peak, the copies bring the index soon enough.
	if r.peak.on(r.now()) && r.now()-n.oldestSince < r.patience() && len(r.backlog) == 0 {
		return
	}
	every, enough := sendIndexEvery, ManyUnnamed
	if r.backlog.Len() > manyUnsafe {
		every, enough = sendBacklogIndexEvery, LeastWithheld
	}
	if r.now()-n.indexSentAt < every && n.unnamed.Minus(n.indexSentTo).Len() <= enough {
		return
	}
	n.indexSentAt = r.now()
	n.indexSentTo = n.unnamed
	oldest := n.oldest.Span()
	oldest.To += min(MostNamedAtOnce-1, event.MaxSeq-oldest.To)
	r.spread(n.unnamed.Minus(r.withheld).Within(oldest), cargo{
		among:  r.amongIndexHolders,
		has:    namedOn,
		coming: func(c *clients.Session) event.Spans { return r.keepers.Of(c).named },
		send:   r.sendIndex,
	})
}

// indexOwed is UnnamedBefore, less what is on its way to the session already.
func (r *Replicator) indexOwed(c *clients.Session, shown event.Spans) event.Spans {
	return r.UnnamedBefore(c, shown).Minus(r.keepers.Of(c).named)
}

// noteIndexSent notes that the index of some entries is on its way to a session.
func (r *Replicator) noteIndexSent(c *clients.Session, set event.Spans) {
	k := r.keepers.Of(c)
	k.named = k.named.Union(set).Intersect(r.naming.unnamed)
	r.expect(c, delivery.Prompt, set)
}

// ForgetSources drops the indexes that have been sealed for keepers, so that they are made afresh.
func (r *Replicator) ForgetSources() { clear(r.naming.sentIndexes) }

func (r *Replicator) sendIndex(c *clients.Session, set event.Spans) event.Spans {
	set = set.Union(r.indexOwed(c, set))
	like := wire.Runs{Anchored: r.anchoredFromStart()}
	r.lanes.Add(c, delivery.Prompt, delivery.Runs(like, r.IndexRuns(r.naming.sentIndexes, set)...))
	r.noteIndexSent(c, set)
	return set
}

// NamingBehind reports whether keepers are still working through so much index that more outboxes should wait.
// Only the oldest entry shows progress, since live writes can be named while a backlog is not.
func (r *Replicator) NamingBehind() bool {
	return r.naming.unnamed.Minus(r.withheld).Len() > 2*shortIndex && r.now()-r.naming.oldestSince < namingPatience
}

package replication

import (
	"iter"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// Holders already have the writes that they brought. So three of them are sent only an outline, make the run themselves,
// and keep it. That both names the entries and makes them safe. We call it converting their copies.
//
// An outline counts for nothing until it is acknowledged, since its holder may fail to make the run. Meanwhile other keepers
// are shown no later position, or they would need the index after all. That delays live writes, so if many of those are
// waiting, keepers are sent the index, and holders convert when they have time. Whatever they cannot convert is copied
// like any other backlog.

const (
	// A holder is sent no more outlines in one message once those have this many entries.
	convertedAtOnce = 8192
	// A holder has this long for each entry, on top of what any keeper has, before another is sent the same outlines.
	convertingTakes = 200 * time.Microsecond
	// It has this much longer before it is given up on. Copies cost fifty times the airtime, and a backlog can wait.
	giveUpAfter = 5 * time.Second
	// Conversions are gone through again after this long for each, so that thousands take a bounded share of the server's thread.
	conversionPause = 50 * time.Microsecond
	// One live write that waits is worth the airtime of so many entries' index.
	entriesPerLiveWrite = 2048
	// The index of a conversion is withheld from keepers for this long at most.
	withholdFor = 2 * time.Second
	// LeastWithheld is the fewest entries whose index is withheld. That of fewer takes less airtime than a round trip does.
	LeastWithheld = 1024
	// No index is withheld for this long after many live writes were last waiting.
	hurryFor = time.Second
	// Each conversion takes a seal, three messages, and a share of every review. Once so many are waiting, holders are far
	// behind, and the rest of that backlog's short pieces are copied as whole pages.
	mostConversions = 2048
	// A run that a holder makes ends at this many bytes of bodies, and a message has up to four times that.
	convertedBytes = 1 << 20
)

// inPlace is the Replicator's record of conversions.
type inPlace struct {
	conversions []*conversion // in order of position
	unoutlined  []*conversion // those whose outlines no job has been given
	converting  event.Spans   // their entries
	withheld    event.Spans   // every position from the first whose index is being withheld
	swamped     bool          // there have been too many since the backlog was last empty
	hurryUntil  time.Duration
	reviewAt    time.Duration
	outlines    clients.Notes[*clients.Session, outlines]

	owedLots []owedLots
}

// A conversion is consecutive entries of one page that some holders all carry.
type conversion struct {
	span    event.Span
	bytes   int64 // of bodies, which is more than the run will take
	since   time.Duration
	outline func() (run.Outline, error) // safe on any goroutine; only the first call does any work

	author         *clients.Session // set if it sent the entries itself, and so will be asked to keep them too
	untried, tried []*clients.Session
	withheld       bool // its index is
	short          int  // how many more holders it must be sent to
}

// outlines are those that a holder was sent last.
type outlines struct {
	of  event.Spans
	due time.Duration
}

// unanswered is the outlines that a holder has neither acknowledged nor declined.
func (r *Replicator) unanswered(c *clients.Session) outlines {
	sent := r.outlines.Of(c)
	if len(sent.of) == 0 {
		return *sent
	}
	last := sent.of[len(sent.of)-1] // a message is answered whole
	if c.Client.Duty.Covers(last) || last.Term != r.history.Term() || r.Resting(c) || c.Closed {
		sent.of = nil
	}
	return *sent
}

// Convert has some holders keep entries that have just been stamped, and that they all carry.
// The author is nil unless it sent them.
func (r *Replicator) Convert(span event.Span, holders []*clients.Session, author *clients.Session) {
	r.swamped = len(r.conversions) >= mostConversions || r.swamped && len(r.backlog) > 0 && r.backlog[0].First().Before(span.First())
	if r.clients.NoCustody || r.swamped && span.Len() < LeastWithheld {
		return
	}
	for piece := range (event.Spans{span}).ByPage() {
		read, inMemory := r.history.Ledger.Reader(piece)
		if !inMemory {
			continue
		}
		entries, _ := read()
		for len(entries) > 0 {
			n, bytes := convertible(entries)
			part := entries[:n]
			entries = entries[max(n, 1):]
			if n == 0 {
				continue
			}
			v := &conversion{
				span:  event.Span{Term: piece.Term, From: part[0].Position.Seq, To: part[n-1].Position.Seq},
				bytes: bytes, since: r.now(), author: author, untried: slices.Clone(holders),
			}
			v.outline = sync.OnceValues(r.outline(v.span, run.Whole))
			r.conversions = append(r.conversions, v)
			r.unoutlined = append(r.unoutlined, v)
			r.reviewAt = 0
			r.converting = r.converting.Union(event.Spans{v.span})
		}
	}
}

// OutlineJob returns work, safe on any goroutine, that makes the outlines of the newest conversions. It is nil if there are none.
// Their entries are in memory now. By the time a holder is free they may be on disk, where each would cost the reading of a page.
func (r *Replicator) OutlineJob() func() {
	fresh := r.unoutlined
	if len(fresh) == 0 {
		return nil
	}
	r.unoutlined = nil
	return func() {
		for _, v := range fresh {
			_, _ = v.outline() // the message that needs it gets the same result
		}
	}
}

// convertible is how many of the first entries go in one run. A large body goes in none, since the server decides where
// there is room for those.
func convertible(entries []event.Entry) (n int, bytes int64) {
	for ; n < len(entries) && bytes < convertedBytes && !run.IsLarge(entries[n]); n++ {
		bytes += int64(len(entries[n].Body))
	}
	return n, bytes
}

// ConvertingBehind reports whether so much is unnamed that no more of what holders bring should be stamped yet. It stops
// waiting once naming has, since there may be too few keepers.
func (r *Replicator) ConvertingBehind() bool {
	progressing := r.now()-r.naming.oldestSince < namingPatience+withholdFor
	return progressing && r.naming.unnamed.Len() > MostNamedAtOnce-convertedAtOnce
}

// forKeepers is the part of a set that need not wait for holders.
func (r *Replicator) forKeepers(set event.Spans) event.Spans {
	if len(r.converting) == 0 {
		return set
	}
	return set.Minus(r.converting).Minus(r.withheld)
}

// A Pressure is what SpreadOutlines needs to know of the rest of the server.
type Pressure struct {
	StaffWaiting  int  // how many phones have a live write behind their backlog
	Owed          int  // how many writes of those backlogs have yet to come
	BacklogComing bool // holders have more to bring
	PhonesFull    bool // what room is left is kept for repairs
}

// SpreadOutlines gives each idle holder the next outlines that it can take, and decides which indexes to withhold.
func (r *Replicator) SpreadOutlines(pressure func() Pressure) {
	if len(r.conversions) == 0 || r.now() < r.reviewAt {
		return
	}
	r.reviewAt = r.now() + time.Duration(len(r.conversions))*conversionPause
	p := pressure()
	waiting := p.StaffWaiting + r.naming.unnamed.Minus(r.backlog).Minus(r.converting).Len()
	if waiting > LiveWrites && waiting*entriesPerLiveWrite > p.Owed {
		r.hurryUntil = r.now() + hurryFor
	}
	hurried := r.now() < r.hurryUntil
	r.converting, r.withheld = nil, nil
	var idle []*clients.Session
	isIdle := map[*clients.Session]bool{}
	r.conversions = slices.DeleteFunc(r.conversions, func(v *conversion) bool {
		hopeless := p.PhonesFull || r.behindStoppedNaming(v)
		v.untried = slices.DeleteFunc(v.untried, func(c *clients.Session) bool { return hopeless || !r.mayConvert(c, v) })
		if !r.review(v) {
			return true
		}
		r.converting = r.converting.Extend(v.span)
		v.withheld = !hurried && r.worthWithholding(v) && len(v.untried) >= v.short && r.now()-v.since < withholdFor
		if r.withheld == nil && v.withheld {
			r.withheld = event.Spans{{Term: v.span.Term, From: v.span.From, To: event.MaxSeq}}
			r.naming.namedAt = r.now() // so that no receipt gives up on the keepers, and carries that index itself
		}
		for _, c := range v.untried {
			if v.short > 0 && !c.Stalled && !isIdle[c] && len(r.unanswered(c).of) == 0 {
				isIdle[c] = true
				idle = append(idle, c)
			}
		}
		return false
	})
	if hurried && (p.BacklogComing || p.StaffWaiting > 0) { // staff are waiting for what the same holders are compressing
		return
	}
	for _, c := range idle {
		r.sendOutlines(c, r.conversionsFor(c))
	}
}

// mayConvert reports whether a holder can be expected to take a conversion, now or once it has answered the last.
func (r *Replicator) mayConvert(c *clients.Session, v *conversion) bool {
	h := c.Client
	if c.Closed || !c.Fenced || c.Stalled && r.now()-c.LastHeard > giveUpAfter || !h.Keeps() || r.Resting(c) {
		return false
	}
	if sent := r.unanswered(c); len(sent.of) > 0 {
		return r.now() < sent.due+giveUpAfter
	}
	return h.Space.Free-h.Space.Owed >= v.bytes+clients.LeastRun
}

// review works out how many more holders a conversion needs, and reports whether there is anything left to wait for.
func (r *Replicator) review(v *conversion) bool {
	if v.span.Term != r.history.Term() || !r.unsafe.Overlaps(v.span) {
		return false
	}
	var kept, coming, late int
	for _, c := range v.tried {
		if r.clients.Kept(c.Client, event.Spans{v.span}).Covers(v.span) {
			kept++
		} else if sent := r.unanswered(c); sent.of.Overlaps(v.span) && r.now() < sent.due {
			coming++
		} else if sent.of.Overlaps(v.span) && r.now() < sent.due+giveUpAfter {
			late++
		}
	}
	if c := v.author; c != nil && !r.worthWithholding(v) {
		if r.clients.Kept(c.Client, event.Spans{v.span}).Covers(v.span) {
			kept++
		} else if !c.Closed && r.backlog.Overlaps(v.span) && r.now()-v.since < withholdFor {
			coming++
		}
	}
	v.short = event.SafeCopies - kept - coming
	return v.short <= 0 || coming+late > 0 || len(v.untried) > 0
}

// worthWithholding reports whether a conversion is unnamed, and its index would cost more than waiting for its holders.
func (r *Replicator) worthWithholding(v *conversion) bool {
	return v.span.Len() >= min(LeastWithheld, v.span.Page().Len()/4) && r.naming.unnamed.Overlaps(v.span)
}

// conversionsFor is the first conversions that need a holder. It ends before any that would need a long index to go with it.
func (r *Replicator) conversionsFor(c *clients.Session) (batch []*conversion) {
	room := min(c.Client.Space.Free-c.Client.Space.Owed, 4*convertedBytes)
	entries := 0
	for _, v := range r.conversions {
		size := v.bytes + clients.LeastRun
		switch {
		case entries >= convertedAtOnce:
			return batch
		case v.short > 0 && size <= room && slices.Contains(v.untried, c) && !v.prefersOtherWard(c) && (v.withheld || r.fewUnnamedUpTo(v)):
			batch = append(batch, v)
			room -= size
			entries += v.span.Len()
		case r.worthWithholding(v) && !c.Client.Holdings.Index.Covers(v.span):
			return batch
		}
	}
	return batch
}

// prefersOtherWard reports whether a holder would be the third in one tent, and one from elsewhere has yet to be tried.
func (v *conversion) prefersOtherWard(c *clients.Session) bool {
	with := func(last *clients.Session) iter.Seq[*clients.Session] {
		return slices.Values(append(slices.Clip(v.tried), last))
	}
	return len(v.tried) >= event.SafeCopies-1 && !inTwoWards(with(c)) && slices.ContainsFunc(v.untried, func(other *clients.Session) bool {
		return !other.Stalled && !other.Client.Slow() && inTwoWards(with(other))
	})
}

// behindStoppedNaming reports whether a conversion waits for entries that may never be named, as with too few keepers.
func (r *Replicator) behindStoppedNaming(v *conversion) bool {
	return r.now()-max(v.since, r.naming.oldestSince) > namingPatience+withholdFor && !r.fewUnnamedUpTo(v)
}

func (r *Replicator) fewUnnamedUpTo(v *conversion) bool {
	return r.naming.unnamed.Intersect(event.Spans{v.span}.FromStart()).Len() <= ManyUnnamed
}

func (r *Replicator) sendOutlines(c *clients.Session, batch []*conversion) {
	if len(batch) == 0 {
		return
	}
	var set event.Spans
	var sources []func() (run.Outline, error)
	for _, v := range batch {
		set = set.Extend(v.span)
		sources = append(sources, v.outline)
		c.Client.Space.Free -= v.bytes
		v.untried = slices.DeleteFunc(v.untried, func(other *clients.Session) bool { return other == c })
		v.tried = append(v.tried, c)
		v.short--
	}
	earlier := r.IndexRuns(delivery.Sources{}, r.indexOwed(c, set))
	r.lanes.Add(c, delivery.Prompt, delivery.Convert(earlier, sources))
	*r.outlines.Of(c) = outlines{of: set, due: r.now() + r.patience() + time.Duration(set.Len())*convertingTakes}
}

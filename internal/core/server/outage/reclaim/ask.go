package reclaim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/stamping/outboxes"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// In a rebuild, authors get this long to dial, beyond their stagger, before their writes are asked of others. Only an
	// author can say which of its writes come first.
	authorGrace = time.Second
	// A carried write may have been stamped by the last server, so it waits this long at most for that server's tail.
	tailPatience = 3 * time.Second
	// No more answers than this are on their way, or waiting to be stamped.
	maxAsks = 8
	// So many of a crew keep a channel full. The others stay free for the next phone that staff write on.
	mostInBulk = 4
	// An ask takes no more authors once it has this many writes. Twice as many would compress 6% better.
	askWrites = 4096
	// One that staff are waiting on takes other authors only up to this many, so that it is quick to make and to send.
	awaitedAskWrites = 1536
)

// asking is what Next remembers.
type asking struct {
	// crew is the holders of the long ranges that are being asked for. Holders keep a run only once earlier ones are named, so each
	// change of crew costs a round trip.
	crew       []*holder
	idle       bool          // there was nothing to ask for, and nothing has changed since
	progressAt time.Duration // when a carried write was last stamped
	delivered  []Delivery    // checked, and waiting to be stamped
}

// An Ask is one request to a holder.
type Ask struct {
	From *clients.Session
	IDs  stretch.Ranges
	// Awaited is set if staff are waiting for a write that is behind any of these.
	Awaited bool
	// Whole is as in wire.AskCarried. ForBlob is set if the ask is a BlobAsk.
	Whole, ForBlob bool

	ordered stretch.Ranges // those of them whose authors are here, and will send any that the holder skips
}

// A need is an author's next writes, and the copies that start with them on holders that may be asked.
type need struct {
	author *author
	ids    stretch.Range
	writes int // how many of them three holders have
	copies []carried
	spread bool // some are spread copies, which no crew has in common
}

// Any reports whether some phone carries anything.
func (b *Books) Any() bool { return len(b.holders) > 0 }

// Next chooses what to ask for, and notes that it has been. It returns nil if there is nothing.
func (b *Books) Next(turn outboxes.Turn) *Ask {
	if b.asking.idle {
		return nil
	}
	b.asking.idle = true
	if b.asks() >= maxAsks {
		return nil
	}
	needs, others := b.needs(turn)
	if !slices.ContainsFunc(needs, func(n need) bool { return n.heldBy(b.asking.crew) }) {
		needs = append(needs, others...)
	}
	for i, n := range needs {
		if source := n.source(); source != nil {
			return b.start(source, b.gather(source, needs[i:]))
		}
	}
	for _, h := range b.holders {
		if rivals := h.unseenRivals().Minus(b.filling); len(rivals) > 0 && b.mayAsk(h, nil, turn) && h.ask == nil {
			return b.start(h, &Ask{IDs: rivals})
		}
	}
	return nil
}

func (b *Books) start(h *holder, ask *Ask) *Ask {
	ask.From = h.session
	ask.Whole = slices.ContainsFunc(ask.IDs, b.unjudged.Overlaps)
	h.ask = ask
	b.asking.idle = false
	return ask
}

func (h *holder) answering() bool { return h.ask != nil && !h.ask.From.Stalled }

// Asking reports whether any holder has been asked for writes that are not yet stamped.
func (b *Books) Asking() bool { return b.asks() > 0 }

func (b *Books) asks() (n int) {
	for _, h := range b.holders {
		if h.answering() {
			n++
		}
	}
	return n
}

// asked reports whether some holder is sending writes of an author.
func (b *Books) asked(author event.PhoneID) bool {
	sending := func(c carried) bool { return c.by.answering() && len(c.by.ask.IDs.Of(author)) > 0 }
	a := b.author(author)
	return slices.ContainsFunc(a.copies, sending) || slices.ContainsFunc(a.spread, sending)
}

// needs lists what could be asked for now: those that suit the crew, and the others. Authors that staff are waiting
// on come first, whichever crew has their writes.
func (b *Books) needs(turn outboxes.Turn) (suited, others []need) {
	var all []need
	for _, a := range b.authors {
		if n := b.needOf(a, turn); len(n.copies) > 0 {
			all = append(all, n)
		}
	}
	slices.SortStableFunc(all, func(x, y need) int { return cmp.Compare(x.awaited(), y.awaited()) })
	for _, n := range all {
		if n.isAwaited() || n.suits(b.asking.crew) {
			suited = append(suited, n)
		} else {
			others = append(others, n)
		}
	}
	return suited, others
}

// needOf starts where an author says, if it is here. Otherwise it starts with the first of its writes that can be had.
func (b *Books) needOf(a *author, turn outboxes.Turn) need {
	n := need{author: a}
	wanted := b.wanted.Of(a.phone)
	if a.expected != nil {
		wanted = stretch.Ranges{a.expected.IDs}
	}
	if len(wanted) == 0 || b.asked(a.phone) {
		return n
	}
	needsTrusted := len(b.askAgain.Of(a.phone)) > 0
	var offered []stretch.Range
	var sources []carried
	sources, n.spread = b.sources(a, wanted)
	for _, c := range sources {
		if needsTrusted && c.by.client.Member.Revoked {
			continue
		}
		if wanted.Overlaps(c.ids) && b.mayAsk(c.by, a.expected, turn) {
			n.copies = append(n.copies, c)
			offered = append(offered, c.ids)
		}
	}
	if len(offered) == 0 {
		return n
	}
	n.ids = wanted.Intersect(stretch.RangesOf(offered...))[0]
	first := n.ids.At(n.ids.From)
	if a.expected != nil && (first.Counter != a.expected.IDs.From || b.filling.Has(first)) {
		return need{}
	}
	n.copies = slices.DeleteFunc(n.copies, func(c carried) bool { return !c.ids.Has(first) })
	// A holder that has only the start of what three others have would leave a remainder to be asked for.
	reach := min(reachOf(n.copies, min(len(n.copies), event.SafeCopies)), n.ids.To)
	n.writes = int(reach-first.Counter) + 1
	n.copies = slices.DeleteFunc(n.copies, func(c carried) bool { return c.ids.To < reach-(reach-first.Counter)/4 })
	return n
}

// reachOf is the last counter that so many of some copies have.
func reachOf(copies []carried, many int) uint32 {
	ends := make([]uint32, len(copies))
	for i, c := range copies {
		ends[i] = c.ids.To
	}
	slices.Sort(ends)
	return ends[len(ends)-many]
}

// mayAsk reports whether a holder can be asked now for an author's writes. The head is nil unless the author is here.
func (b *Books) mayAsk(h *holder, head *outboxes.Head, turn outboxes.Turn) bool {
	waited := b.now() - h.listedAt
	switch {
	case !b.inReach(h), head == nil && h.waitUntil != 0 && waited < authorGrace+wire.LongestStagger(b.history.Roster.Size()):
		return false
	case turn.HistoryComing() && h.outdated:
		if turn.TailComing() { // the writes are probably in that, so their authors should not give up and send them
			b.asking.progressAt = b.now()
		}
		return false
	}
	resent := outboxes.ManyResent
	if head != nil {
		resent = head.Resent
	}
	return waited >= tailPatience || !turn.AwaitsStamps(resent)
}

// source picks a free holder of the need. A slow one will do only if no fast one has it.
func (n need) source() *holder {
	if !n.isAwaited() && n.inBulk() >= mostInBulk {
		return nil
	}
	anyFast := slices.ContainsFunc(n.copies, func(c carried) bool { return !c.by.client.Slow() })
	// The first holders are the ones that are chosen to keep the runs, which takes them some work.
	for _, c := range slices.Backward(n.copies) {
		if (!anyFast || !c.by.client.Slow()) && c.by.ask == nil {
			return c.by
		}
	}
	return nil
}

// QuickerHolderHas reports whether a holder in reach, which is not known to be slow, has the first write of an ask.
func (b *Books) QuickerHolderHas(ask *Ask) bool {
	first := ask.IDs[0].At(ask.IDs[0].From)
	return slices.ContainsFunc(b.author(first.Phone).copies, func(c carried) bool {
		return c.ids.Has(first) && !c.by.client.Slow() && b.inReach(c.by)
	})
}

// inBulk counts the need's holders that are sending writes which nobody is waiting behind.
func (n need) inBulk() (holders int) {
	for _, c := range n.copies {
		if c.by.answering() && !c.by.ask.Awaited {
			holders++
		}
	}
	return holders
}

// heldBy reports whether enough of a crew have the need to make it safe.
func (n need) heldBy(crew []*holder) bool {
	held := 0
	for _, c := range n.copies {
		if slices.Contains(crew, c.by) {
			held++
		}
	}
	return held >= event.SafeCopies
}

// suits reports whether a need can be stamped among a crew's with no wait for other holders. A short one can, since its
// index is sent anyway.
func (n need) suits(crew []*holder) bool {
	return n.spread || n.writes < replication.LeastWithheld || n.heldBy(crew)
}

// awaited is since when staff have been waiting on the need's author, or for ever from now.
func (n need) awaited() time.Duration {
	if head := n.author.expected; head != nil && head.Awaited != 0 {
		return head.Awaited
	}
	return math.MaxInt64
}

func (n need) isAwaited() bool { return n.awaited() != math.MaxInt64 }

// gather makes an ask of the first need, and of as many others as the same holders carry. It takes each as far as the
// source has it, since a stretch can be checked only up to its end.
func (b *Books) gather(source *holder, needs []need) *Ask {
	if !needs[0].suits(b.asking.crew) {
		b.asking.crew = nil
		for _, c := range needs[0].copies {
			b.asking.crew = append(b.asking.crew, c.by)
		}
	}
	var all, ordered []stretch.Range
	writes := 0
	for i, n := range needs {
		own := slices.IndexFunc(n.copies, func(c carried) bool { return c.by == source })
		full := writes >= askWrites || writes >= awaitedAskWrites && needs[0].isAwaited() && !n.isAwaited()
		if own < 0 || full || i > 0 && !n.suits(b.asking.crew) {
			continue
		}
		n.ids.To = min(n.ids.To, n.copies[own].ids.To)
		writes += n.ids.Len()
		all = append(all, n.ids)
		if n.author.expected != nil {
			ordered = append(ordered, n.ids)
		}
	}
	return &Ask{IDs: stretch.RangesOf(all...), Awaited: needs[0].isAwaited(), ordered: stretch.RangesOf(ordered...)}
}

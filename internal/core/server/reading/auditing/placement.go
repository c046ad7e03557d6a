package auditing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/model/event"
)

// This file decides which phones are given which blocks.

const (
	// The copies of the whole log are counted this often. In between, only those of the entries that were short of them are.
	recountEvery = time.Minute
	// mostPlaced is how many blocks are placed in one round, since each takes a sort of the connected phones.
	mostPlaced = 4
)

// recount works out which entries have all their copies.
func (l *Log) recount(now time.Duration) {
	if now >= l.recountAt {
		l.recountAt, l.copied = now+recountEvery, nil
	}
	if short := l.shelf().Held().Minus(l.copied); len(short) > 0 {
		l.copied = l.copied.Union(l.onPhones(Copies, short))
	}
}

// onPhones is those of some entries that at least so many phones can be relied on to keep.
func (l *Log) onPhones(copies int, entries event.Spans) event.Spans {
	var sets []event.Spans
	for _, h := range l.clients.All {
		if held := l.heldBy(h); l.clients.Counts(h) && slices.ContainsFunc(held, entries.Overlaps) {
			sets = append(sets, held.Intersect(entries))
		}
	}
	return shareplan.LayersOf(sets, copies).Top()
}

// covers is quick where the first set is long and the second short.
func covers(all, some event.Spans) bool {
	return !slices.ContainsFunc(some, func(span event.Span) bool { return !all.Covers(span) })
}

// shortBlocks gives the entries of each block that lacks copies, the newest block first.
func (l *Log) shortBlocks() (blocks []event.Spans) {
	var entries event.Spans
	items := l.shelf().Items()
	for i, it := range items {
		entries = entries.Extend(it.Span)
		if i+1 < len(items) && items[i+1].Span.Term == it.Span.Term && items[i+1].Block == it.Block {
			continue
		}
		if !covers(l.copied, entries) {
			blocks = append(blocks, entries)
		}
		entries = nil
	}
	slices.Reverse(blocks)
	return blocks
}

// owedToPhones gives the rest of a block to each connected phone that has a part of it, and the whole to others until
// enough have it.
func (l *Log) owedToPhones(blocks event.Spans) map[*clients.Client]event.Spans {
	owed := map[*clients.Client]event.Spans{}
	var takers []*clients.Client
	for c := range l.clients.Online {
		if c.Client.Keeps() && !l.links.Of(c).full {
			takers = append(takers, c.Client)
		}
	}
	placed := 0
	for _, entries := range l.shortBlocks() {
		lacks := func(h *clients.Client) bool { return !covers(l.peers.Of(h).held, entries) }
		if placed == mostPlaced || !covers(blocks, entries) || !slices.ContainsFunc(takers, lacks) {
			continue
		}
		placed++
		copies, _ := l.clients.Answered(func(h *clients.Client) bool { return l.clients.Counts(h) && covers(l.heldBy(h), entries) })
		for _, c := range l.ranked(takers, entries) {
			if lacks(c.phone) && (copies < Copies || c.has > 0) {
				owed[c.phone] = owed[c.phone].Union(entries.Minus(l.peers.Of(c.phone).held))
				copies++
			}
		}
	}
	return owed
}

// A candidate is a phone that could be given a block.
type candidate struct {
	phone *clients.Client
	has   int // how many of its entries
	lot   uint64
}

// ranked puts first the phones that have most of a block. Among equals each block has its own order, so blocks spread evenly.
func (l *Log) ranked(phones []*clients.Client, block event.Spans) []candidate {
	candidates := make([]candidate, len(phones))
	for i, h := range phones {
		lot := rand.NewPCG(uint64(block[0].Term)+uint64(block[0].From), uint64(h.Member.Line)).Uint64()
		candidates[i] = candidate{phone: h, has: block.Intersect(l.peers.Of(h).held).Len(), lot: lot}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.has, a.has), cmp.Compare(a.lot, b.lot)) })
	return candidates
}

// RosterChanged has the copies counted again, since a phone may have been retired, revoked or written off.
func (l *Log) RosterChanged() { l.recountAt, l.tendAt = 0, l.restUntil }

// Needs reports whether a retiring phone must stay, because some entries that it holds or has sent are not yet on three
// phones that are staying. It need not wait for phones that have no room.
func (l *Log) Needs(c *clients.Session) bool {
	entries := l.heldBy(c.Client).Union(l.links.Of(c).numbered)
	if len(entries) == 0 || l.phonesFull() {
		return false
	}
	staying, _ := l.clients.Answered(l.clients.Counts)
	return staying > 0 && !covers(l.onPhones(min(event.SafeCopies, staying), entries), entries)
}

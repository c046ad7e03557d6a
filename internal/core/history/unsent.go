package history

import (
	"fmt"
	"hash/crc32"
	"slices"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/order"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A write that no server here has stamped can still be known: another record names it, or its phone's later writes have
// come. None of this is for a server that is rebuilding, when most such writes are on their way.

// Unsent sorts those writes. No write is in two of its sets.
type Unsent struct {
	Awaited    stretch.Ranges // their phones may yet hand them over
	Lost       stretch.Ranges // their phones are written off, so they are gaps
	WrittenOff stretch.Ranges
}

// Unsent leaves out the named writes while a page is absent, since they may be in that, and would be counted twice.
func (h *History) Unsent() (unsent Unsent) {
	var each []stretch.Range
	for _, skip := range h.Skipped() {
		each = append(each, skip.IDs...)
	}
	if named := h.Named(); len(named) > 0 && len(h.unindexed()) == 0 {
		for id := range named {
			each = append(each, stretch.Only(id))
		}
	}
	all := stretch.RangesOf(each...)
	unsent.WrittenOff = all.Intersect(h.Roster.UnsentWrittenOff())
	for _, r := range all.Minus(unsent.WrittenOff) {
		if author := h.Roster.Author(r.Phone); !author.WrittenOff || author.Revoked {
			unsent.Awaited = append(unsent.Awaited, r)
		} else {
			unsent.Lost = append(unsent.Lost, r)
		}
	}
	return unsent
}

// UnsentSum is a checksum of the named and the skipped writes. It is zero if there are none.
func (h *History) UnsentSum() uint64 {
	sum := h.Named().Sum()
	for _, skip := range h.Skipped() {
		sum += uint64(crc32.ChecksumIEEE(fmt.Append(nil, skip)))
	}
	return sum
}

// unindexed is the positions of which nothing is known.
func (h *History) unindexed() event.Spans {
	return h.Stamped().Minus(h.Ledger.Known()).Minus(h.Ledger.Returned())
}

// Named is the writes with no stamp that other records name. An id in a body may be another system's, so it counts only
// if it is that of one of the site's phones.
func (h *History) Named() ledger.Awaited {
	return h.Ledger.Awaited(h.Roster.Length(), func(id event.ID, byEdge bool) bool {
		_, enrolled := h.Roster.Member(id.Phone)
		return (byEdge || enrolled) && !h.keepsOut(id)
	})
}

// keepsOut reports whether a write has arrived, and awaits review or was rejected.
func (h *History) keepsOut(id event.ID) bool {
	accepted, held := h.Roster.Reviewed()[id]
	return held && !accepted || h.Roster.Rejected(id)
}

// A Skipped is some writes with no stamp that came before one that has. Nothing says which charts they are on.
type Skipped struct {
	IDs        stretch.Ranges
	Before     event.Position // they were written before this was stamped
	WrittenOff bool           // all of them
}

// Skipped leaves out the writes that are probably in an absent page, which is listed already. It leaves out a former site's
// too, since an import counts what it lacks by that site's positions.
func (h *History) Skipped() (all []Skipped) {
	skips := h.Ledger.Skips()
	if len(skips) == 0 || h.Only != nil {
		return nil
	}
	unindexed := h.unindexed()
	for _, skip := range skips {
		between := func(s event.Span) bool { return skip.Previous.Before(s.Last()) && s.First().Before(skip.Next) }
		if _, enrolled := h.Roster.Member(skip.First.Phone); !enrolled || slices.ContainsFunc(unindexed, between) {
			continue
		}
		if ids := h.absentOf(skip); len(ids) > 0 {
			all = append(all, Skipped{IDs: ids, Before: skip.Next, WrittenOff: len(ids.Minus(h.Roster.UnsentWrittenOff())) == 0})
		}
	}
	return all
}

// absentOf is a skip's writes, less those that are kept out.
func (h *History) absentOf(skip order.Skip) stretch.Ranges {
	const mostChecked = 1 << 12 // a faulty phone could make a skip endless
	ids := stretch.Only(skip.First)
	ids.To = skip.Last
	var keptOut stretch.Ranges
	for n := range min(ids.Len(), mostChecked) {
		if id := ids.At(ids.From + uint32(n)); h.keepsOut(id) {
			keptOut.Add(id)
		}
	}
	return stretch.Ranges{ids}.Minus(keptOut)
}

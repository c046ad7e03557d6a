package history

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// A write that no server here has stamped can still be known: another record names it, or its phone's later writes have
// come. In a rebuild most such writes are on their way: see KnownUnsentSoFar.

// Unsent sorts those writes. No write is in two of its sets.
type Unsent struct {
	Awaited    stretch.Ranges // their phones may yet hand them over
	Lost       stretch.Ranges // their phones are written off and away, so they are gaps
	WrittenOff stretch.Ranges
}

// Unsent leaves out the named writes that may be in an absent page, since they would be counted twice.
func (h *History) Unsent() (unsent Unsent) {
	var each []stretch.Range
	off := h.Roster.UnsentWrittenOff()
	for _, skip := range h.Skipped() {
		each = append(each, skip.IDs...)
		if skip.WrittenOff {
			off = off.Union(skip.IDs)
		}
	}
	if named := h.Named(); len(named) > 0 {
		unindexed, recorded := h.unindexed(), h.recordedHoles()
		inAbsentPage := map[event.PhoneID]bool{}
		for id, namedIn := range named {
			if _, judged := inAbsentPage[id.Phone]; !judged {
				inAbsentPage[id.Phone] = h.mayHide(unindexed, id.Phone, event.Position{}, endOfHistory)
			}
			if !inAbsentPage[id.Phone] || recorded.Has(id) || h.followsAbsent(unindexed, id, namedIn) {
				each = append(each, stretch.Only(id))
			}
		}
	}
	all := stretch.RangesOf(each...)
	unsent.WrittenOff = all.Intersect(off)
	for _, r := range all.Minus(unsent.WrittenOff) {
		if author := h.Roster.Author(r.Phone); !author.WrittenOff || author.Revoked || h.IsConnected(r.Phone) {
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

// Named is the writes with no stamp that other records name. An id in a body may be another system's, so it counts only
// if it is that of one of the site's phones.
func (h *History) Named() ledger.Awaited {
	return h.Ledger.Awaited(h.Roster.Length()+h.keptOut.held, func(id event.ID, byEdge bool) bool {
		_, enrolled := h.Roster.Member(id.Phone)
		return (byEdge || enrolled) && !h.idsKeptOut().Has(id)
	})
}

// keptOut is the writes that have arrived, and await review or were rejected. It may have accepted ones too.
type keptOut struct {
	ids    stretch.Ranges
	held   int // how many NoteHeld has been given
	roster int // its length when it was last read
}

// NoteHeld is for each write that this server holds for review. The roster lists only so many.
func (h *History) NoteHeld(id event.ID) {
	h.keptOut.ids.Add(id)
	h.keptOut.held++
}

func (h *History) idsKeptOut() stretch.Ranges {
	if k := &h.keptOut; k.roster != h.Roster.Length() {
		k.roster = h.Roster.Length()
		for _, id := range h.Roster.EverReviewed() {
			if !k.ids.Has(id) {
				k.ids.Add(id)
			}
		}
	}
	return h.keptOut.ids
}

// A Skipped is some writes with no stamp that came before one that has. Nothing says which charts they are on, or that they are pictures.
type Skipped struct {
	IDs        stretch.Ranges
	Before     int64 // when that one was stamped, in Unix milliseconds
	WrittenOff bool  // all of them
}

// Skipped leaves out the writes that are probably in an absent page, which is listed already. It leaves out a former site's
// too, since an import counts what it lacks by that site's positions.
func (h *History) Skipped() []Skipped { return h.withRecorded(h.skippedBeyond(nil)) }

// skippedBeyond also leaves out any that could be at some positions, however late it was stamped.
func (h *History) skippedBeyond(coming event.Spans) (all []Skipped) {
	skips := h.skips()
	if len(skips) == 0 || h.Only != nil {
		return nil
	}
	unindexed := h.unindexed()
	for _, skip := range skips {
		hole, some := h.unhidden(skip, unindexed, coming)
		if !some {
			continue
		}
		if ids := (stretch.Ranges{hole}).Minus(h.idsKeptOut()).Minus(h.picturesIn(skip)); len(ids) > 0 {
			all = append(all, Skipped{IDs: ids, Before: h.afterSkip(skip).time, WrittenOff: h.Roster.WrittenOffWhole(hole.Phone) || len(ids.Minus(h.Roster.UnsentWrittenOff())) == 0})
		}
	}
	return all
}

// SkippedDoses says until when a skipped write could have been a dose. No write-off makes that less likely, so the doubt of
// each order ends only with its next dose.
func SkippedDoses(skipped []Skipped) []silence.Silence {
	if len(skipped) == 0 {
		return nil
	}
	last := slices.MaxFunc(skipped, func(a, b Skipped) int { return cmp.Compare(a.Before, b.Before) }).Before
	return []silence.Silence{silence.AfterOutage(max(last, last+999))} // a stamp has only seconds
}

package history

import (
	"math"
	"slices"

	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/model/event"
)

// A write with no known stamp may never have had one, or may be in a page that is absent and is listed already.
// This file tells when it cannot be in such a page.

var endOfHistory = event.Position{Term: ^event.Term(0), Seq: math.MaxUint32}

// unindexed is the positions of which nothing is known.
func (h *History) unindexed() event.Spans {
	return h.Stamped().Minus(h.Ledger.Known()).Minus(h.Ledger.Returned())
}

// mayHide reports whether some absent positions could have a phone's write that lies between two stamps.
func (h *History) mayHide(absent event.Spans, phone event.PhoneID, after, before event.Position) bool {
	author, _ := h.Roster.Member(phone)
	return slices.ContainsFunc(absent, func(s event.Span) bool {
		return s.Term >= author.Record.Term && after.Before(s.Last()) && s.First().Before(before)
	})
}

// stampBefore is where the phone's last write before some skipped ones was first stamped. It is zero if that is not known.
func (h *History) stampBefore(skip order.Skip) event.Position {
	previous := skip.Previous
	// A boot's link is lost with its first write, but a phone has one boot at a time. Clones do not, and may have a write listed twice.
	// A restored phone's link leads back past the boots since its backup, so those say nothing of what it names.
	if author, _ := h.Roster.Member(skip.First.Phone); previous.Seq == 0 && (!skip.Linked || !author.Copied) {
		previous = h.Ledger.LastOfOtherBoots(skip)
	}
	if previous.Seq == 0 || len(h.Ledger.Returned()) == 0 {
		return previous
	}
	if first := h.stampAt(previous).first; first.Before(h.afterSkip(skip).first) {
		return first
	}
	return event.Position{}
}

// A stamp is what a known entry says of its own stamping.
type stamp struct {
	time  int64          // in Unix milliseconds
	first event.Position // before any import
	// These are as event.Event gives them.
	picturesBefore, picturesBeforeLink uint32
}

// stampAt gives the end of time and no position while the entry cannot be read.
func (h *History) stampAt(at event.Position) stamp {
	if _, known := h.stamps[at]; !known {
		read, _ := h.Ledger.Reader(at.Span())
		entries, err := read()
		if err != nil || len(entries) == 0 {
			return stamp{time: math.MaxInt64}
		}
		e := &entries[0]
		h.stamps[at] = stamp{time: e.Stamped * 1000, first: e.FirstStamp(), picturesBefore: e.PicturesBefore(), picturesBeforeLink: e.PicturesBeforeLink()}
	}
	return h.stamps[at]
}

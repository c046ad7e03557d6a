package history

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A revocation allows only the positions that something bears out, so it can make void the end of a term that a sound server
// had found missing. That gap is no less a loss. Nothing can fill it, but it stays listed until its events are in hand.

// Stamped is the extent with the void gaps. Readers go by it, and whatever fetches or stores goes by the extent.
func (h *History) Stamped() event.Spans {
	if gaps := h.voidGaps(); len(gaps) > 0 {
		return h.Extent.Union(gaps)
	}
	return h.Extent
}

// NoteInHand notes void positions whose events are held for review, or are in the history at other positions.
func (h *History) NoteInHand(at ...event.Span) { h.newInHand = append(h.newInHand, at...) }

// Unaccounted is those of some positions that are neither held, nor listed as missing, nor void and in hand.
func (h *History) Unaccounted(set event.Spans) event.Spans {
	return h.notInHand(set.Minus(h.Stamped()))
}

func (h *History) voidGaps() event.Spans {
	if len(h.Void) == 0 {
		return nil
	}
	gaps := h.recorded().Intersect(h.Void)
	if h.Only != nil {
		gaps = gaps.Intersect(h.Only)
	}
	return h.notInHand(gaps)
}

func (h *History) notInHand(set event.Spans) event.Spans {
	if len(h.newInHand) > 0 {
		h.inHand = h.inHand.Union(event.SpansOf(h.newInHand...))
		h.newInHand = nil
	}
	return set.Minus(h.inHand).Minus(h.Roster.Salvaged())
}

// MayHaveVoid reports whether a snapshot may have void entries. It is given the snapshot's last volume, and its signer.
func (h *History) MayHaveVoid(last event.Spans, signer event.Term) bool {
	return len(h.Void) > 0 && slices.ContainsFunc(last, func(s event.Span) bool {
		return h.Void.Overlaps(s) || h.Void[0].First().Before(s.First()) && h.Roster.WentOnUnaware(signer, s.Last())
	})
}

package history

import (
	"lifeboat/internal/core/server/known/order"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// MissingRecords is Missing without the pictures, which have a standing of their own.
func (h *History) MissingRecords() (all, writtenOff int) {
	all, writtenOff = h.Missing()
	pictures := h.MissingPictures()
	return all - pictures.Len(), writtenOff - pictures.Intersect(h.Roster.WrittenOff()).Len()
}

// MissingPictures is the positions of the pictures that are known to exist, and whose bodies are not held.
func (h *History) MissingPictures() event.Spans {
	lacked := h.Ledger.Pictures().Lacked
	if len(lacked) == 0 {
		return nil
	}
	return lacked.Intersect(h.Stamped())
}

// Bare is those of some positions that are of pictures whose blobs have not come.
func (h *History) Bare(set event.Spans) event.Spans {
	return h.Ledger.Pictures().Bare.Intersect(set)
}

// picturesIn is the last writes of a skip, as far as the one that follows them says that they are pictures.
func (h *History) picturesIn(skip order.Skip) stretch.Ranges {
	next := h.afterSkip(skip)
	n := next.picturesBefore
	if skip.Linked {
		n = next.picturesBeforeLink
	}
	if n == 0 || n > skip.Last {
		return nil
	}
	ids := stretch.Only(skip.First)
	ids.From, ids.To = max(ids.From, skip.Last-n+1), skip.Last
	return stretch.Ranges{ids}
}

// SkippedPictures counts the pictures that have no stamp, though later writes of their phones have. It gives none while pages
// are coming, since those may have them.
func (h *History) SkippedPictures() (n int) {
	skips := h.skips()
	if len(skips) == 0 || h.Only != nil {
		return 0
	}
	unindexed := h.unindexed()
	if len(unindexed.Minus(h.Roster.WrittenOff())) > 0 {
		return 0
	}
	for _, skip := range skips {
		if hole, some := h.unhidden(skip, unindexed, nil); some {
			n += h.picturesIn(skip).Intersect(stretch.Ranges{hole}).Minus(h.idsKeptOut()).Len()
		}
	}
	return n
}

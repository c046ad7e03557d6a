package history

import "lifeboat/internal/model/event"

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

package server

import (
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// leastRun is about the fewest bytes that a phone counts for a run.
const leastRun = 400

// space is what the server knows of a phone's room for more copies. Without it a full site would send every phone,
// over and over, copies that none can keep.
type space struct {
	free   int64 // as the phone last said, less what has been sent since
	full   bool  // it has declined a copy, and has gained no room since
	fullAt int64 // what was free then
	// noRoomFor is what it was sent of the page that is being filled, and did not keep. It is not sent that again.
	noRoomFor event.Spans
	large     largeHeld
}

// noteFree takes a phone's word on its room.
func (sp *space) noteFree(free int64, declined bool) {
	sp.free = free
	if declined {
		sp.full = true
		sp.fullAt = free
	} else if free > sp.fullAt+leastRun {
		sp.full = false
	}
}

// fitting is as much of a set as a phone should have room for within a limit, and about how many bytes that is.
// It goes by the sizes of the server's own runs, which may be packed less tightly than what it sends. So a phone that
// has declined nothing is offered one entry even if that seems too large.
func (s *Server) fitting(h *holder, set event.Spans, limit int64) (fits event.Spans, bytes int64) {
	if len(s.unsafe.Intersect(set)) > 0 { // old pages come before new writes
		limit = min(limit, h.free-h.owed)
		if s.phonesFull || h.owed > 0 && limit < leastRun {
			return nil, 0
		}
	}
	if h.full && limit < leastRun {
		return nil, 0
	}
	for _, page := range set.Pages() {
		rest := set.Within(page)
		for _, it := range s.runStore.InPage(page) {
			if !it.CarriesAny(rest) {
				continue
			}
			for _, span := range rest.Intersect(it.Carries()) {
				n := min(int64(span.Len()), (limit-bytes-leastRun)*int64(it.Span.Len())/int64(it.Size))
				if n > 0 {
					span.To = span.From + uint32(n) - 1
					fits = fits.Union(event.Spans{span})
					bytes += shareOf(it, span.Len())
				}
			}
			rest = rest.Minus(it.Carries())
		}
	}
	if len(fits) == 0 && len(set) > 0 && !h.full {
		return event.Spans{set[0].First().Span()}, leastRun
	}
	return fits, bytes
}

// shareOf is about how many of an item's bytes some of its entries take.
func shareOf(it runstore.Item, entries int) int64 {
	return int64(it.Size) * int64(entries) / int64(it.Span.Len())
}

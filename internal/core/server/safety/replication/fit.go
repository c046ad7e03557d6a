package replication

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// fitting is as much of a set as a phone should have room for within a limit, and about how many bytes that is.
// It goes by the sizes of the server's own runs, which may be packed less tightly than what it sends. So a phone that
// has declined nothing is offered one entry even if that seems too large.
func (r *Replicator) fitting(h *clients.Client, set event.Spans, limit int64, phonesFull bool) (fits event.Spans, bytes int64) {
	if len(r.unsafe.Intersect(set)) > 0 { // old pages come before new writes
		limit = min(limit, h.Space.Free-h.Space.Owed)
		if phonesFull || h.Space.Owed > 0 && limit < clients.LeastRun {
			return nil, 0
		}
	}
	if h.Space.Full && limit < clients.LeastRun {
		return nil, 0
	}
	for _, page := range set.Pages() {
		rest := set.Within(page)
		for _, it := range r.history.Runs.InPage(page) {
			if !it.CarriesAny(rest) {
				continue
			}
			for _, span := range rest.Intersect(it.Carries()) {
				n := min(int64(span.Len()), (limit-bytes-clients.LeastRun)*int64(it.Span.Len())/int64(it.Size))
				if n > 0 {
					span.To = span.From + uint32(n) - 1
					fits = fits.Union(event.Spans{span})
					bytes += ShareOf(it, span.Len())
				}
			}
			rest = rest.Minus(it.Carries())
		}
	}
	if len(fits) == 0 && len(set) > 0 && !h.Space.Full {
		return event.Spans{set[0].First().Span()}, clients.LeastRun
	}
	return fits, bytes
}

// ShareOf is about how many of an item's bytes some of its entries take.
func ShareOf(it runstore.Item, entries int) int64 {
	return int64(it.Size) * int64(entries) / int64(it.Span.Len())
}

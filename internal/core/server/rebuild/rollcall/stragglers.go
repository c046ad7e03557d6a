package rollcall

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
)

// StragglerGrace is about how long a phone takes to dial again, or to answer after a slow write to its disk.
const StragglerGrace = 3 * time.Second

// AwaitsStragglers reports whether a holder of missing entries has only just stalled or lost its link, as phones do
// while they start after a power cut. An operator who was told "gaps" then would go looking for phones, or write
// records off, for nothing.
func (r *RollCall) AwaitsStragglers() bool {
	since := r.clock.Present() - StragglerGrace.Milliseconds()
	return slices.ContainsFunc(r.clients.All, func(h *clients.Client) bool {
		if h.Ready || h.Contact <= since || h.Contact > r.clock.Present() {
			return false
		}
		has := h.Holdings.Whole.Intersect(r.history.Extent)
		return r.history.Ledger.CountHeld(has) < has.Len()
	})
}

package history

import (
	"time"

	"lifeboat/internal/core/server/known/ledger"
)

const (
	// While pages are coming, each absent stretch leaves a hole in nearly every phone's counters. Those are looked
	// through this often, and only if they are no more than so many.
	holesEvery = time.Second
	mostHoles  = 20_000
)

// KnownUnsent is what Named and Skipped give.
type KnownUnsent struct {
	Named   ledger.Awaited
	Skipped []Skipped
}

// KnownUnsent is for a server that is not rebuilding.
func (h *History) KnownUnsent() KnownUnsent { return KnownUnsent{h.Named(), h.Skipped()} }

// KnownUnsentSoFar leaves out the writes that may be in a page which has yet to come, unless the roster says that they are in none.
func (h *History) KnownUnsentSoFar(now time.Duration) KnownUnsent {
	coming := h.unindexed().Minus(h.Roster.WrittenOff())
	if len(coming) == 0 {
		return h.KnownUnsent()
	}
	if now >= h.holesDueAt {
		var shown []Skipped
		if len(coming)*h.Roster.Size() <= mostHoles {
			shown = h.skippedBeyond(coming)
		}
		h.holesDueAt, h.holesSoFar = now+holesEvery, KnownUnsent{h.namedAndRecorded(), h.withRecorded(shown)}
	}
	return h.holesSoFar
}

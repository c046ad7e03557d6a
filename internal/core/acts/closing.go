package acts

import (
	"slices"

	"lifeboat/internal/core/admission"
	"lifeboat/internal/format/roster"
)

// pendingClose is Pending for a closed mission. A phone forgets the closing when it erases itself, so that would be undone
// until enough of the phones that are left hold it, or none is left. It takes all earlier acts with it. A later act needs
// its phones like any other, but for the end of a retirement, which nobody waits for.
func (d *Desk) pendingClose(witnesses admission.Witnesses) []string {
	pending := []string{}
	for _, act := range slices.Backward(d.history.Roster.Acts()) {
		closing := act.Change.Close != nil
		needless := act.Change.Erased || closing && d.clients.ExpectedLines() == 0
		if !needless && len(witnesses.Safe(roster.Vector{act.Record.Span()})) == 0 {
			pending = append(pending, d.describe(act.Change))
		}
		if closing {
			break
		}
	}
	slices.Reverse(pending)
	return slices.Compact(pending)
}

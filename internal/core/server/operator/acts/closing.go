package acts

import (
	"slices"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
)

// pendingClose is Pending for a closed mission. A phone forgets the closing when it erases itself, so that would be undone
// until enough of the phones that are left hold it, or none is left. It takes all earlier acts with it. A later act needs
// its phones like any other, but for the end of a retirement, which nobody waits for.
// A further closing that no phone was left to hold takes nothing with it.
func (d *Desk) pendingClose(witnesses admission.Witnesses) []string {
	pending := []string{}
	acts := d.history.Roster.Acts()
	first := slices.IndexFunc(acts, func(act roster.Act) bool { return act.Change.Close != nil })
	anyLeft := d.clients.ExpectedLines() > 0 // when the act in hand was made
	for i, act := range slices.Backward(acts) {
		anyLeft = anyLeft || act.Change.Erased
		closing := act.Change.Close != nil
		needless := act.Change.Erased || closing && d.clients.ExpectedLines() == 0
		if !needless && len(witnesses.Safe(roster.Vector{act.Record.Span()})) == 0 {
			pending = append(pending, d.Describe(act.Change))
		}
		if closing && (anyLeft || i == first) {
			break
		}
	}
	slices.Reverse(pending)
	return slices.Compact(pending)
}

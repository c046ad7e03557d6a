package acts

import (
	"slices"

	"lifeboat/internal/core/admission"
	"lifeboat/internal/format/roster"
)

// pendingClose is Pending for a mission's closing. A phone forgets that when it erases itself, so it would be undone
// until enough of the phones that are left hold it, or none is left.
func (d *Desk) pendingClose(witnesses admission.Witnesses) []string {
	if d.clients.ExpectedLines() == 0 {
		return []string{}
	}
	for _, act := range slices.Backward(d.history.Roster.Acts()) {
		if act.Change.Close == nil {
			continue
		}
		if len(witnesses.Safe(roster.Vector{act.Record.Span()})) == 0 {
			return []string{d.describe(act.Change)}
		}
		break
	}
	return []string{}
}

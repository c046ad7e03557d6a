package acts

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Pending describes the acts that are not yet known to be safe. It is told which entries are waiting for copies, and
// which accepted events have yet to reach the ledger.
func (d *Desk) Pending(witnesses admission.Witnesses, unsafe event.Spans, entering func(event.ID) bool) []string {
	if d.history.Roster.Closed() {
		return d.pendingClose(witnesses) // no phone will be left to hold the others
	}
	acts := d.history.Roster.Acts()
	records := make([]event.Span, len(acts))
	for i, act := range acts {
		records[i] = act.Record.Span()
	}
	safe := witnesses.Staying().Safe(witnesses.Safe(event.SpansOf(records...)))
	stampsOf := d.acceptedAt.Get(d.history, func() map[event.Position]event.Spans { return map[event.Position]event.Spans{} })
	pending := []string{}
	for _, act := range acts {
		if safe.Has(act.Record) && d.acceptedAreSafe(act, stampsOf, unsafe, entering) {
			continue
		}
		// A standby has a record for its introduction and one for each try, and a name's revocation has one for each of its
		// tokens. Those are one act to the operator.
		if text := d.Describe(act.Change); act.Change.Standby == nil && act.Change.Token == nil || !slices.Contains(pending, text) {
			pending = append(pending, text)
		}
	}
	return pending
}

// acceptedAreSafe reports whether the events that this server accepted can be read, and have left the list of those awaiting copies.
// Once all of an act's events can be read, it keeps their positions in stampsOf.
func (d *Desk) acceptedAreSafe(act roster.Act, stampsOf map[event.Position]event.Spans, unsafe event.Spans, entering func(event.ID) bool) bool {
	review := act.Change.Review
	if review == nil {
		return true
	}
	stamps, known := stampsOf[act.Record]
	if !known {
		if slices.ContainsFunc(review.Events, entering) {
			return false
		}
		var each []event.Span
		for _, id := range review.Events {
			for _, at := range d.history.Ledger.Stamps(id) {
				each = append(each, at.Span())
			}
		}
		stamps = slices.Clone(event.SpansOf(each...))
		if !slices.ContainsFunc(review.Events, func(id event.ID) bool { return !d.history.HasEvent(id) }) {
			stampsOf[act.Record] = stamps
		}
	}
	return d.clients.ExpectedLines() < event.SafeCopies || len(stamps.Intersect(unsafe)) == 0
}

// Describe puts an operator's act in words.
func (d *Desk) Describe(c roster.Change) string {
	label := func(line event.PhoneID) string {
		m, _ := d.history.Roster.Member(line)
		return m.Label
	}
	switch {
	case c.Standby != nil:
		return "the standby at " + c.Standby.URL
	case c.Retire != 0:
		return "the retirement of phone " + label(c.Retire)
	case c.Close != nil:
		return "the closing of the mission"
	case c.Revoke != 0 && c.Erased:
		return "the end of the retirement of phone " + label(c.Revoke)
	case c.Revoke != 0:
		return "the revocation of phone " + label(c.Revoke)
	case c.KitChange != nil:
		return "the change of kit"
	case c.RevokeServer != nil:
		return fmt.Sprintf("the revocation of server %x", c.RevokeServer.Key[:4])
	case c.Token != nil && c.Token.Revoked:
		return "the revocation of token " + c.Token.Name
	case c.Token != nil:
		return "the token " + c.Token.Name
	case c.Assign != nil:
		return "the new ward of phone " + label(c.Assign.Line)
	case c.Role != nil:
		return fmt.Sprintf("the role of %s for phone %s", c.Role.Role, label(c.Role.Phone))
	case len(c.Carers) > 0:
		return describeCarers(c.Carers)
	case len(c.Relisted) > 0:
		return "the listing of carer " + strings.Join(c.Relisted, ", ")
	case c.Enrol != nil:
		return "the enrolment of phone " + label(roster.IDOf(c.Enrol.Key))
	case c.Set != nil:
		return "the setting of " + c.Set.Name
	case c.Cancel != nil && c.Asked != nil:
		return "the revocation of phone " + c.Cancel.Name
	case c.Cancel != nil:
		return "the cancellation of a slip for " + c.Cancel.Name
	case c.Review != nil:
		return fmt.Sprintf("the acceptance of %d reviewed events", len(c.Review.Events))
	case len(c.Reject) > 0:
		return fmt.Sprintf("the rejection of %d reviewed events", len(c.Reject))
	case len(c.Dismiss) > 0:
		return fmt.Sprintf("the dismissal of %d acts of a revoked server", c.Dismiss.Len())
	case c.Founding != nil:
		return "the confirmation of the roster"
	case c.Import != nil:
		return fmt.Sprintf("an import that lacks %d entries of a former site", c.Import.Expected().Minus(d.history.Ledger.Returned()).Len())
	case len(c.Reached) > 0:
		return fmt.Sprintf("the finding that %d entries are lost, up to %s", d.history.Unaccounted(c.Reached).Len(), c.Reached[len(c.Reached)-1].Last())
	}
	gap := c.WriteOff.Gap.Intersect(d.history.Stamped())
	text := fmt.Sprintf("the write-off of %d missing entries", gap.Len()-d.history.Ledger.CountHeld(gap)+c.Unsent.Len())
	if c.WriteOff.Line != 0 {
		text = "the write-off of phone " + label(c.WriteOff.Line)
	}
	if c.WriteOff.Undo {
		return "the undoing of " + text
	}
	return text
}

package sim

import (
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// answersForVoid reports whether a server does right by an act that a revocation has voided. One that took a right away
// must still do so. Any other must be named in the standing, unless it makes no difference, or an operator has since decided.
func (l *leader) answersForVoid(act roster.Act, standing server.Standing) bool {
	known := l.core.Roster()
	maker, _ := known.ServerOf(act.Record.Term)
	if !known.ServerRevoked(maker) || !known.Vector().Has(act.Record) {
		return false
	}
	c := act.Change
	subject := subjectOf(c)
	dismissed := slices.ContainsFunc(l.world.doneActs, func(done doneAct) bool { return done.dismissed && subjectOf(done.Change) == subject })
	switch {
	case c.Revoke != 0:
		m, listed := known.Member(c.Revoke)
		return !listed || m.Revoked || dismissed
	case c.KitChange != nil: // only a rival change can undo it
		return known.Kit() != "" && !known.Kit().Extends(c.KitChange.Lineage) && !c.KitChange.Lineage.Extends(known.Kit())
	case c.RevokeServer != nil || c.Cancel != nil || c.Token != nil && c.Token.Revoked:
		return false // these stand, and so are among the acts
	}
	overruled := slices.ContainsFunc(known.Acts(), func(later roster.Act) bool {
		return act.Record.Before(later.Record) && subjectOf(later.Change) == subject
	})
	named := slices.ContainsFunc(known.HeldActs(), func(held roster.Act) bool { return subjectOf(held.Change) == subject }) &&
		slices.ContainsFunc(standing.Except, func(exception string) bool { return strings.Contains(exception, "acts of a revoked server") })
	return named || overruled || dismissed || alreadySo(known, c)
}

// subjectOf is what an act decides.
func subjectOf(c roster.Change) string {
	switch {
	case c.Revoke != 0:
		return fmt.Sprint("revocation ", c.Revoke)
	case c.Retire != 0:
		return fmt.Sprint("retirement ", c.Retire)
	case c.Assign != nil:
		return fmt.Sprint("ward ", c.Assign.Line)
	case c.WriteOff != nil:
		return fmt.Sprint("write-off ", c.WriteOff.Line)
	case c.Set != nil:
		return "setting " + c.Set.Name
	case c.Standby != nil:
		return "standby " + c.Standby.URL
	case c.Token != nil:
		return "token " + c.Token.Name
	case c.Review != nil:
		return fmt.Sprint("acceptance ", c.Review.Events)
	case c.Founding != nil:
		return "founding"
	}
	return fmt.Sprint("dismissal ", c.Dismiss)
}

// alreadySo reports whether a roster is as an act would leave it, or has no more use for the act.
func alreadySo(known *roster.Roster, c roster.Change) bool {
	ofLine := func(line event.PhoneID, test func(roster.Member) bool) bool {
		m, listed := known.Member(line)
		return !listed || m.Revoked || test(m)
	}
	switch off := c.WriteOff; {
	case c.Retire != 0:
		return ofLine(c.Retire, func(m roster.Member) bool { return m.Retiring })
	case c.Assign != nil:
		return ofLine(c.Assign.Line, func(m roster.Member) bool { return m.Ward == c.Assign.Ward })
	case off != nil && off.Line != 0:
		return ofLine(off.Line, func(m roster.Member) bool { return m.WrittenOff != off.Undo })
	case off != nil && off.Undo:
		return len(off.Gap.Intersect(known.WrittenOff())) == 0
	case off != nil:
		return len(off.Gap.Minus(known.WrittenOff())) == 0
	case c.Set != nil:
		return known.Setting(c.Set.Name) == c.Set.Value
	case c.Standby != nil:
		return known.ServerRevoked(c.Standby.Key) || slices.Contains(known.StandbyAddresses(), c.Standby.URL)
	case c.Token != nil:
		_, listed := known.Token(c.Token.Hash)
		return listed
	case c.Review != nil:
		return !slices.ContainsFunc(c.Review.Events, func(id event.ID) bool { return !known.Reviewed()[id] })
	case c.Founding != nil:
		return known.Founded(nil)
	}
	return false
}

// dismissActs has the operator dismiss every act that is held.
func (w *World) dismissActs(line) {
	w.asOperator(func(chief *leader) error {
		var ids []event.Position
		for _, act := range chief.core.Roster().HeldActs() {
			ids = append(ids, act.Record)
			w.doneActs = append(w.doneActs, doneAct{Act: act, dismissed: true})
		}
		return chief.core.DismissActs(ids)
	})
}

// actsOfAnotherShift has a replacement revoke the old server while the phones that hold its last acts are away.
// A second replacement, which those phones reach, may then revoke it again.
func (a *author) actsOfAnotherShift() {
	a.say("phone_changes_side %d side=1\nwait 1s", a.phones-1)
	for range 1 + a.IntN(3) {
		switch a.IntN(3) {
		case 0:
			a.lose("operator_revokes %d", a.one())
		case 1:
			a.say("operator_%s_token lab", pick(a, "makes", "revokes"))
		default:
			a.say("%s", pick(a, "operator_cancels_slip", "operator_sets absent-after=23h", fmt.Sprintf("operator_moves %d ward=2", a.one())))
		}
	}
	a.say("write 0 n=%d\nwait 3s", pick(a, 1, 20))
	a.say("server_dies A disk=destroyed\nserver_changes_side B side=1\nserver_starts B disk=blank")
	a.say("wait %s\noperator_revokes_server A", pick(a, "10s", "22s", "62s"))
	if a.IntN(3) == 0 {
		a.say("phone_changes_side 0 side=1\nwait %s\nserver_starts C disk=blank\nwait 22s\noperator_revokes_server A", a.while())
	}
	a.say("partition_heals\nwait %s", a.while())
	if a.IntN(2) == 0 {
		a.say("wait 10s\noperator_dismisses_acts")
	}
}

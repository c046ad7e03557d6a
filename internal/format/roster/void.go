package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A record is void if a revoked server wrote it beyond what its revocation lists. voidrules.go says what becomes of each kind.
// This file keeps the acts that are held, each until an operator makes it again, or dismisses it.

// voidActs is what a roster has of them.
type voidActs struct {
	held      []Act  // those that no later, valid act has replaced
	voided    int    // how many have been folded into held
	dismissed Vector // by operators
	holding   bool   // some phone is shut out by one
	disowned  []Member
	copies    []Clone
}

func (r *Roster) isVoid(at event.Position) bool {
	v, revoked := r.revoked[r.logs[at.Term].server]
	return revoked && !v.Roster.Has(at)
}

func (r *Roster) isOutOfKit(at event.Position) bool { return r.outOfKit[r.logs[at.Term].server] }

func (r *Roster) hold(at event.Position, c Change) {
	if c.Standby != nil { // it has a record for each try
		r.replaceHeld(c)
	}
	r.held = append(r.held, Act{Record: at, Change: c})
	r.voided++
}

// VoidClones is the second devices that void records name. Only a server that has heard one knows that it exists. The list is
// to be read and not kept.
func (r *Roster) VoidClones() []Clone { return slices.Clip(r.copies) }

// replaceHeld drops the held acts that a later one would have overruled anyway.
func (r *Roster) replaceHeld(later Change) {
	r.held = slices.DeleteFunc(r.held, func(act Act) bool {
		switch c := act.Change; {
		case c.Revoke != 0:
			return false
		case c.Import != nil && later.Import != nil:
			return !later.Import.Ended && len(c.Import.Expected().Minus(later.Import.Expected())) == 0
		case c.Set != nil && later.Set != nil:
			return c.Set.Name == later.Set.Name && !later.Set.Default
		case c.Assign != nil && later.Assign != nil:
			return c.Assign.Line == later.Assign.Line
		case c.Role != nil && later.Role != nil:
			return c.Role.Phone == later.Role.Phone
		case c.WriteOff != nil && later.WriteOff != nil:
			return c.WriteOff.Line == later.WriteOff.Line && len(c.WriteOff.Gap.Minus(later.WriteOff.Gap)) == 0
		case c.Standby != nil && later.Standby != nil:
			return c.Standby.Key == later.Standby.Key || c.Standby.URL == later.Standby.URL
		default:
			return c.Close != nil && later.Close != nil
		}
	})
}

// undismissed is the held acts that no operator has dismissed. To dismiss the revocation of a phone is to dismiss every
// one that its server makes of that phone, or a thief could shut the phone out again and again.
func (r *Roster) undismissed() []Act {
	type target struct {
		server trust.Key
		phone  event.PhoneID
	}
	targetOf := func(act Act) target { return target{r.logs[act.Record.Term].server, act.Change.Revoke} }
	letBack := map[target]bool{}
	for _, act := range r.held {
		if act.Change.Revoke != 0 && r.dismissed.Has(act.Record) {
			letBack[targetOf(act)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(r.held), func(act Act) bool {
		return r.dismissed.Has(act.Record) || letBack[targetOf(act)]
	})
}

// holdPhones shuts out the phones whose revocations are held. It follows the valid records, whichever terms they are in.
func (r *Roster) holdPhones() {
	for _, act := range r.undismissed() {
		switch c := act.Change; {
		case c.Revoke == 0 || r.isOutOfKit(act.Record):
		case r.revoke(act.Record, Change{Revoke: c.Revoke, Stamped: c.Stamped, Bounded: c.Bounded}, true):
			r.holding = true
		default:
			r.trustNoMoreThan(act)
		}
	}
}

// trustNoMoreThan has what a void revocation would flag stay flagged, though the phone has been revoked again since.
func (r *Roster) trustNoMoreThan(void Act) {
	for i := range r.members {
		if m := &r.members[i]; m.Phone == void.Change.Revoke && m.Bounded && !m.Retired && !void.Change.Erased {
			m.Trusted = m.Trusted.Minus(void.Untrusted(m.Trusted))
		}
	}
}

// HeldActs is the void acts that await an operator, in order. It leaves out those that would change nothing.
func (r *Roster) HeldActs() []Act {
	if len(r.held) == 0 {
		return nil
	}
	return slices.DeleteFunc(r.undismissed(), func(act Act) bool { return !r.wouldChange(act) })
}

func (r *Roster) wouldChange(act Act) bool {
	c := act.Change
	line := func(line event.PhoneID, test func(Member) bool) bool {
		m, listed := r.Member(line)
		return listed && (m.Held || !m.Revoked) && test(m)
	}
	switch {
	case c.Revoke != 0:
		return line(c.Revoke, func(m Member) bool { return m.Held || r.isOutOfKit(act.Record) })
	case c.Retire != 0:
		return line(c.Retire, func(m Member) bool { return !m.Retiring })
	case c.Assign != nil:
		return line(c.Assign.Line, func(m Member) bool { return m.Ward != c.Assign.Ward })
	case c.Role != nil:
		return line(c.Role.Phone, func(m Member) bool { return m.Role != c.Role.Role })
	case len(c.Carers) > 0:
		return slices.ContainsFunc(c.Carers, r.wouldChangeCarer)
	case len(c.Relisted) > 0:
		return slices.ContainsFunc(c.Relisted, func(name string) bool {
			_, listed := r.Carer(name)
			return !listed
		})
	case c.WriteOff != nil && c.WriteOff.Line != 0:
		return line(c.WriteOff.Line, func(m Member) bool { return m.WrittenOff == c.WriteOff.Undo })
	case c.WriteOff != nil && c.WriteOff.Undo:
		return len(c.WriteOff.Gap.Intersect(r.writtenOff)) > 0
	case c.WriteOff != nil:
		return len(c.WriteOff.Gap.Minus(r.writtenOff)) > 0
	case c.Set != nil:
		return r.Setting(c.Set.Name) != c.Set.Value
	case c.Standby != nil:
		same := func(s Standby) bool { return s.Key == c.Standby.Key && s.URL == c.Standby.URL }
		return !r.ServerRevoked(c.Standby.Key) && !slices.ContainsFunc(r.standbys, same)
	case c.Token != nil:
		token, known := r.tokens[c.Token.Hash]
		return !known || c.Token.Revoked && !token.Revoked
	case c.Cancel != nil:
		return !r.cancelled[c.Cancel.Slip]
	case c.Review != nil:
		return slices.ContainsFunc(c.Review.Events, func(id event.ID) bool { return !r.reviewed[id] })
	case len(c.Reject) > 0:
		return slices.ContainsFunc(c.Reject, func(id event.ID) bool { return !r.rejected[id] && !r.reviewed[id] })
	case c.Founding != nil:
		awaited, _ := r.Lacking()
		return !r.founded || len(awaited) > 0
	case c.Close != nil:
		return !r.closed
	case c.Import != nil:
		return !c.Import.Ended // its end stands or falls with its start
	case len(c.Reached) > 0:
		return len(c.Reached.Minus(r.reached)) > 0
	}
	return len(c.Dismiss.Minus(r.dismissed)) > 0
}

// Dismissed reports whether an operator has dismissed a void act.
func (r *Roster) Dismissed(record event.Position) bool { return r.dismissed.Has(record) }

// CountActs is how many acts the roster has, void or not. It never falls.
func (r *Roster) CountActs() int { return len(r.acts) + r.voided }

// Untrusted is those of some positions at which an event of a revoked phone may have been stamped after its revocation,
// by a server that had not heard of that.
func (m Member) Untrusted(of event.Spans) event.Spans {
	return slices.DeleteFunc(slices.Clone(of.Minus(m.Trusted)), func(span event.Span) bool {
		return !m.Bounded && (span.Term == m.RevokedIn || span.Term < m.RevokedIn && m.Trusted == nil)
	})
}

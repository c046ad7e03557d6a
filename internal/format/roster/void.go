package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A record is void if a revoked server wrote it beyond what its revocation lists. A thief may have made it, and so may an
// operator, on a shift that the revoking server had not heard from. Nobody can tell which, so a void act must neither
// give a right nor give one back:
//
//   - The end of a token or of a slip stands, since another is easily made. So does a flag on an ended token's writes.
//   - The revocation of a phone is held. The phone is shut out meanwhile, but not for good, or a thief could end them all.
//   - An import is held, and counts meanwhile, since its records may be accepted and nothing else says what they lack. Its
//     word on their authors stands, and so do its flags.
//   - Any other act is held, and is not in force. So is its word that entries were lost: a thief must not make gaps, and
//     nothing else may know of that one.
//   - What it vouched for, or found forged or salvaged, counts for nothing. A sound server finds that out again.
//
// That is so too of the servers that a change of kit names. But no void act of any other server of a replaced kit is in force,
// not even one that ends a right. There is no end to the servers that a thief could make with that kit.
//
// An act is held until an operator makes it again, or dismisses it.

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

// applyVoid folds a void record. It may have any fields at all, so only those that may stand are passed on.
func (r *Roster) applyVoid(at event.Position, c Change) {
	switch {
	case c.Import != nil:
		r.hold(at, Change{Import: c.Import})
	case c.RevokeServer != nil:
		if v := c.RevokeServer; r.isKitsWord(at, v) {
			r.decisions.apply(at, Change{RevokeServer: v})
			r.noteServer(Change{RevokeServer: v})
		}
	case r.isOutOfKit(at) && c.byOperator():
		r.hold(at, c)
	case r.isOutOfKit(at) && len(c.Doubted)+len(c.Flagged)+len(c.Former)+len(c.FormerCopied) > 0:
	case c.Token != nil && c.Token.Revoked:
		r.decisions.apply(at, Change{Token: c.Token, SignedOut: c.SignedOut, Stamped: c.Stamped, Bounded: c.Bounded})
	case len(c.Doubted)+len(c.Flagged) > 0:
		r.decisions.apply(at, Change{Doubted: c.Doubted, Flagged: c.Flagged})
	case len(c.Former) > 0:
		r.noteFormer(c.Former)
	case len(c.FormerCopied) > 0:
		r.formerCopied = slices.Concat(r.formerCopied, c.FormerCopied)
	case len(c.NoteKeys) > 0: // notes may need them. They go first, since the last key of the site's is the one that encrypts.
		r.noteKeys = slices.Concat(c.NoteKeys, r.noteKeys)
	case c.SignIn != nil:
		r.decisions.apply(at, Change{SignIn: c.SignIn})
	case c.Enrol != nil:
		e := c.Enrol
		id := IDOf(e.Key)
		r.disowned = append(r.disowned, Member{Line: id, Phone: id, Name: e.Name, Label: e.Name, Ward: e.Ward, FirstWard: e.Ward, Key: e.Key, Revoked: true})
	case c.Clone != nil:
		r.copies = append(r.copies, *c.Clone)
	case c.Cancel != nil:
		r.decisions.apply(at, Change{Cancel: c.Cancel, Renewed: c.Renewed})
	case c.byOperator() || len(c.Reached) > 0:
		r.hold(at, c)
	}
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

package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/names"
)

// An operator names a phone or a token, and the server may not have heard of all that bear the name. So an act on a name also
// binds whichever of those it missed, unless that came after it. The roster then has the act once more, for that phone or
// token, under the same record.

// A usedName has the records that gave it to a phone or a token, and the acts that were asked of it.
type usedName struct{ bearers, acts []word }

// bindNames follows each record, once that has been folded.
func (r *Roster) bindNames(at event.Position, c *Change) {
	for _, s := range c.subjects() {
		if s.about != aboutPhoneName && s.about != aboutTokenName {
			continue
		}
		n, w := r.usedNames[s], wordOf(at, c, "", 0)
		if !c.LetsIn() {
			for _, bearer := range n.bearers {
				r.bind(s, w, bearer)
			}
			n.acts = append(n.acts, w)
		} else if !r.isVoid(at) {
			for _, act := range n.acts {
				r.bind(s, act, w)
			}
			n.bearers = append(n.bearers, w)
		}
		r.usedNames[s] = n
	}
}

func (r *Roster) bind(s subject, act, bearer word) {
	switch {
	case bearer.change.Enrol == nil:
		r.bindToken(s, act, bearer)
	case act.knew(bearer.origin) || bearer.surelyAfter(act.origin):
	case bearer.laterThan(act.origin) && r.replacesPhoneOf(s, act, bearer):
		r.noteCrossing(s, crossing{revocation: act, bearer: bearer, spared: true})
	default:
		r.bindPhone(act, bearer)
		r.noteCrossing(s, crossing{revocation: act, bearer: bearer})
	}
}

// replacesPhoneOf reports whether an enrolment followed another server's revocation of the very phone that an act revoked.
// An act that knew of that one was meant for some later phone.
func (r *Roster) replacesPhoneOf(s subject, act, enrolment word) bool {
	twins := slices.DeleteFunc(slices.Clone(r.usedNames[s].acts), func(other word) bool {
		return act.change.Revoke == 0 || other.change.Revoke != act.change.Revoke || r.isVoid(other.record)
	})
	knownTo := func(w word) bool {
		return slices.ContainsFunc(twins, func(twin word) bool { return w.knew(twin.origin) })
	}
	return knownTo(enrolment) && !knownTo(act)
}

func (r *Roster) bindPhone(act, enrolment word) {
	c, phone := act.change, IDOf(enrolment.change.Enrol.Key)
	again := Change{Asked: c.Asked, Stamped: c.Stamped, Bounded: c.Bounded}
	switch {
	case c.Revoke != 0 || c.Cancel != nil:
		again.Revoke = phone
	case c.Retire != 0:
		again.Retire = phone
	case c.Role != nil:
		again.Role = &RoleChange{Phone: phone, Role: c.Role.Role}
	case c.Assign != nil:
		again.Assign = &Assignment{Line: phone, Ward: c.Assign.Ward}
	case c.WriteOff != nil:
		again.WriteOff = &WriteOff{Line: phone, Undo: c.WriteOff.Undo}
	default:
		return
	}
	if again.WriteOff != nil && !again.WriteOff.Undo {
		r.withholdWriteOff(act.record, &again, enrolment)
	} else {
		r.fold(act.record, &again)
	}
}

// withholdWriteOff lists a write-off as a clash with an enrolment that it missed. No server has yet warned of what that phone
// alone may hold, so it is safer to wait for it.
func (r *Roster) withholdWriteOff(at event.Position, c *Change, enrolment word) {
	if r.isVoid(at) {
		return
	}
	r.noteSubjects(at, c)
	s, off := subject{about: aboutWriteOff, line: c.WriteOff.Line}, wordOnWriteOff(at, c)
	if _, said := r.inForce(s); !said {
		enrolment.value = awaited
		r.say(s, enrolment)
	}
	off.yields = true
	r.say(s, off)
}

// bindToken ends a token by a sign-out of its name. That may have waited in a stopped server's folder, so to have known of
// a token is not to have come after it.
func (r *Roster) bindToken(s subject, signOut, issue word) {
	token := r.tokens[issue.change.Token.Hash]
	newer := issue.surelyAfter(signOut.origin) || signOut.knew(issue.origin) && issue.laterThan(signOut.origin)
	// Up to 0.8.0, a term's sign-outs and tokens could be recorded in either order.
	newer = newer || signOut.asked == nil && signOut.record.Term == issue.record.Term
	if !newer {
		r.noteCrossing(s, crossing{revocation: signOut, bearer: issue})
	}
	if !token.Revoked && !newer {
		token.Revoked = true
		r.fold(signOut.record, &Change{Token: &token, Stamped: signOut.change.Stamped, Bounded: signOut.change.Bounded})
	}
}

// TokensMadeAfter is those of a name's live tokens that are dated after a time in Unix milliseconds.
func (r *Roster) TokensMadeAfter(name string, at int64) (later []event.Hash) {
	for _, issue := range r.usedNames[subject{about: aboutTokenName, name: names.Plain(name)}].bearers {
		if hash := issue.change.Token.Hash; issue.time() > max(at, 0) && !r.tokens[hash].Revoked {
			later = append(later, hash)
		}
	}
	return later
}

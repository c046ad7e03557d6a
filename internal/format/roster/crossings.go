package roster

import "slices"

// A revocation of a name and a phone or token of that name may be too close for their order to be sure. Whichever gives way is
// then listed as a clash, so that nobody is shut out, or left in, without a word.

// A crossing is a revocation, and an enrolment or a token that may have come either before it or after.
type crossing struct {
	revocation, bearer word
	spared             bool // the bearer stands
}

// noteCrossing passes over those whose order is sure, and the records of releases that gave no circumstances.
func (r *Roster) noteCrossing(s subject, c crossing) {
	if c.revocation.asked != nil && c.bearer.asked != nil && r.isRevocation(c.revocation) && !r.surelyEnds(c.revocation, c.bearer) {
		r.crossings[s] = append(r.crossings[s], c)
		r.contested[s] = true
	}
}

func (r *Roster) isRevocation(w word) bool { return w.change.ShutsOut() && !r.isVoid(w.record) }

// surelyEnds reports whether a revocation is known to have been asked for after a bearer of its name was made.
func (r *Roster) surelyEnds(revocation, bearer word) bool {
	at := revocation.time()
	if revocation.asked != nil && revocation.asked.Stored != 0 {
		if r.logs[revocation.record.Term].server == r.logs[bearer.record.Term].server {
			return true // a folder's requests are recorded in order
		}
		if at == 0 {
			at = revocation.asked.Stored
		}
	} else if revocation.knew(bearer.origin) {
		return true
	}
	return bearer.time() != 0 && at-bearer.time() > clocksDiffer
}

// crossed is the clashes over a name that no later act has settled, by revoking it again or by giving it out again.
func (r *Roster) crossed(s subject) (all []Clash) {
	n := r.usedNames[s]
	for _, c := range r.crossings[s] {
		revoked := slices.ContainsFunc(n.acts, func(w word) bool { return r.isRevocation(w) && r.surelyEnds(w, c.bearer) })
		remade := slices.ContainsFunc(n.bearers, func(w word) bool { return w.knew(c.bearer.origin) && w.knew(c.revocation.origin) })
		clash := Clash{Lost: c.bearer.actOn(s), Kept: c.revocation.actOn(s)}
		if clash.Kept.Change.Revoke != 0 {
			clash.Kept.Change.Revoke = IDOf(c.bearer.change.Enrol.Key)
		}
		if c.spared {
			clash.Lost, clash.Kept = clash.Kept, clash.Lost
		}
		listed := slices.ContainsFunc(all, func(other Clash) bool { return other.Lost.Record == clash.Lost.Record })
		if !revoked && !remade && !listed && !r.dismissed.Has(clash.Lost.Record) {
			all = append(all, clash)
		}
	}
	return all
}

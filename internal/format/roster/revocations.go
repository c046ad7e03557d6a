package roster

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// foldRevocations works out which servers are revoked, and what stays valid of their work. It is given the records that
// revoke a server or change the kit.
func (r *Roster) foldRevocations(acts []Act) {
	r.outOfKit = map[trust.Key]bool{}
	for _, act := range acts {
		if act.Change.KitChange != nil {
			r.noteKitChange(act)
		}
	}
	for _, act := range acts {
		if v := act.Change.RevokeServer; v != nil && r.isKitsWord(act.Record, v) {
			r.revoked[v.Key] = r.revoked[v.Key].or(*v)
		}
	}
	for _, act := range r.kitChanges {
		if c := act.Change.KitChange; r.kit.Extends(c.Lineage) {
			allowed := r.allowedToKit(c.Lineage.Changes() - 1)
			for _, server := range c.Servers {
				r.allowAtMost(server, allowed)
			}
		}
	}
	for _, term := range r.terms {
		if l := r.logs[term]; l.kit != r.kit {
			if allowed, ended := r.endOfKit(l.kit); ended {
				r.allowAtMost(l.server, allowed)
			}
		}
	}
}

// isKitsWord reports whether a revocation was signed by the kit in force, or by an earlier one before it was replaced.
func (r *Roster) isKitsWord(at event.Position, v *Revocation) bool {
	for n := r.kit.Changes(); n >= 0; n-- {
		if r.kit.First(n).Kit(r.site).Signed(trust.ForRevocation, v.message(), v.Signature) {
			return n == r.kit.Changes() || r.allowedToKit(n).Roster.Has(at)
		}
	}
	return false
}

// endOfKit reports whether every server of a kit is revoked, and what stays valid of their work. That is so of a kit that
// does not follow from the one in force, and of a would-be successor for which a revoked server has vouched.
func (r *Roster) endOfKit(kit trust.Lineage) (allowed Revocation, ended bool) {
	if !kit.Extends(r.kit) {
		return r.allowedToKit(r.kit.Shared(kit)), true
	}
	for i := r.kit.Changes(); i < kit.Changes() && !ended; i++ {
		allowed, ended = r.revoked[kit.Voucher(i)]
	}
	return allowed, ended
}

// allowAtMost revokes a server. If it is revoked already, nothing that was void becomes valid.
func (r *Roster) allowAtMost(server trust.Key, allowed Revocation) {
	if before, revoked := r.revoked[server]; revoked {
		allowed = Revocation{Positions: allowed.Positions.Intersect(before.Positions), Roster: allowed.Roster.Intersect(before.Roster)}
	} else {
		r.outOfKit[server] = true
	}
	r.revoked[server] = allowed
}

// or allows what either of two revocations does.
func (r Revocation) or(other Revocation) Revocation {
	return Revocation{Positions: r.Positions.Union(other.Positions), Roster: r.Roster.Union(other.Roster)}
}

// ServerRevoked reports whether a server that the roster names has been revoked, or its kit replaced.
func (r *Roster) ServerRevoked(key trust.Key) bool {
	_, revoked := r.revoked[key]
	return revoked
}

// Refuses is ServerRevoked for a server that shows its certificate, and that the roster may never have heard of.
func (r *Roster) Refuses(server trust.Cert) bool {
	_, ended := r.endOfKit(server.Lineage)
	return ended || r.ServerRevoked(server.Key)
}

// Shuns is Refuses for a server's own roster. A server has no dealings with those of an earlier kit than its own, even before
// it has the record of that change.
func (r *Roster) Shuns(other trust.Cert) bool {
	return r.Refuses(other) || !other.Lineage.Extends(r.trusted)
}

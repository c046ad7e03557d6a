package roster

import (
	"errors"
	"maps"
	"slices"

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
			r.cutOffs = append(r.cutOffs, cutOff{record: act.Record, allowed: v.Positions})
			r.keysExposed = r.keysExposed || r.mayHaveKitsKeys(v)
		}
	}
	singly := maps.Clone(r.revoked)
	for _, act := range r.kitChanges {
		if c := act.Change.KitChange; r.kit.Extends(c.Lineage) {
			r.cutOffs = append(r.cutOffs, cutOff{record: act.Record, allowed: c.Positions})
			allowed := r.allowedToKit(c.Lineage.Changes() - 1)
			for _, server := range c.Servers {
				r.allowAtMost(server, allowed)
			}
		}
	}
	for _, term := range r.terms {
		if l := r.logs[term]; l.kit != r.kit {
			if allowed, ended := r.endOfKit(l.kit); ended {
				r.outOfKit[l.server] = !r.revokedByName(l, singly)
				r.allowAtMost(l.server, allowed)
			}
		}
	}
}

// mayHaveKitsKeys is false only for a server of an earlier kit than the one in force, which was revoked in that kit's time.
func (r *Roster) mayHaveKitsKeys(v *Revocation) bool {
	names := func(c *KitChange) bool { return slices.Contains(c.Servers, v.Key) }
	return r.kit.Kit(r.site).Signed(trust.ForRevocation, v.message(), v.Signature) || !slices.ContainsFunc(r.changesEnding(r.kit.Changes()-1), names)
}

// KeysExposed reports whether a revoked server may have the keys that all servers of the kit in force share.
func (r *Roster) KeysExposed() bool { return r.keysExposed }

// revokedByName reports whether the server of a log was in good standing until a record named it: its own revocation, or
// the change that ended its kit. There are only so many of those. A change also names whatever servers a thief had made with a
// kit that had ended before, and their acts gain no force by that.
func (r *Roster) revokedByName(l *log, singly map[trust.Key]Revocation) bool {
	if _, named := singly[l.server]; named {
		return true
	}
	shared := r.kit.Shared(l.kit)
	for i := shared; i < l.kit.Changes(); i++ {
		if _, ended := singly[l.kit.Voucher(i)]; ended {
			return false
		}
	}
	names := func(c *KitChange) bool { return slices.Contains(c.Servers, l.server) }
	return shared < r.kit.Changes() && slices.ContainsFunc(r.changesEnding(shared), names)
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

// ErrKitEnded is the answer to a kit whose change was not finished before its voucher was revoked.
var ErrKitEnded = errors.New("the server that issued that kit has been revoked, which ended the kit too; " +
	"destroy it, and begin the change again with a new code")

// CheckNextKit fails if a server that took up a later kit would be revoked by this roster.
func (r *Roster) CheckNextKit(kit trust.Lineage) error {
	finished := r.kit.Shared(kit)
	for _, act := range r.kitChanges {
		if made := act.Change.KitChange.Lineage; kit.Extends(made) {
			finished = max(finished, made.Changes())
		}
	}
	for i := finished; i < kit.Changes(); i++ {
		if r.ServerRevoked(kit.Voucher(i)) {
			return ErrKitEnded
		}
	}
	return nil
}

package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A change of kit is the revocation of every server that an earlier kit has made or could make. Whoever has stolen the old
// kit can put anything on a roster, such a change included. So a change is in force only for a holder of the roster who
// has chosen to trust the new kit: a server trusts the kit that made it, and a phone goes by agreement.go.

// trustedKey stores the lineage of that kit.
const trustedKey = keyPrefix + "k"

// A KitChange is a new kit's word that it replaces those before it, with all that their servers had validly signed by then.
type KitChange struct {
	_           struct{} `cbor:",toarray"`
	Lineage     trust.Lineage
	Positions   event.Spans
	Roster      Vector
	Servers     []trust.Key // of earlier kits; a certificate would show that only of those that have opened a term
	HandoverKey [32]byte    // the new kit's
	Agreements  []Agreement
	Signature   trust.Signature
}

// Sign completes the change with the new kit's root secret.
func (c *KitChange) Sign(root trust.Secret) { c.Signature = root.Sign(trust.ForKitChange, c.message()) }

func (c KitChange) message() []byte {
	c.Signature = trust.Signature{}
	return pack.Encode(c)
}

// kits is what a roster has of changes of kit.
type kits struct {
	kitChanges  []Act              // all that are well signed, in force or not
	kit         trust.Lineage      // of the kit in force: the latest that is trusted and has a change on the roster
	outOfKit    map[trust.Key]bool // the servers that are revoked only because of their kit, and that no change names
	keysExposed bool
	revokers    map[event.PhoneID][]trust.Lineage // the kits whose servers have revoked or retired each phone
}

// TrustKit puts in force every change that leads to a kit, whether the roster has it now or gets it later.
func (r *Roster) TrustKit(lineage trust.Lineage) {
	if lineage != "" && lineage != r.trusted {
		r.trusted = lineage
		r.store.Put(trustedKey, pack.Record(lineage))
		r.refold()
	}
}

// noteKitChange takes any record, void or not, since a change is the word of a kit and not of the server that wrote it.
func (r *Roster) noteKitChange(act Act) {
	c := act.Change.KitChange
	if c.Lineage == "" || !c.Lineage.From(r.site) || !c.Lineage.Kit(r.site).Signed(trust.ForKitChange, c.message(), c.Signature) {
		return
	}
	r.kitChanges = append(r.kitChanges, act)
	if r.trusted.Extends(c.Lineage) && c.Lineage.Extends(r.kit) {
		r.kit = c.Lineage
	}
}

// applyKitChange lists a change among the operators' acts, if it is in force.
func (r *Roster) applyKitChange(at event.Position, c Change) {
	noted := slices.ContainsFunc(r.kitChanges, func(act Act) bool { return act.Record == at })
	if noted && r.kit.Extends(c.KitChange.Lineage) {
		r.decisions.apply(at, Change{KitChange: c.KitChange, Stamped: c.Stamped, Bounded: c.Bounded})
	}
}

// Kit is the lineage of the kit in force.
func (r *Roster) Kit() trust.Lineage { return r.kit }

// MadeWithKit reports whether a server has opened a term, or has been sighted, with a certificate from a kit.
func (r *Roster) MadeWithKit(server trust.Key, kit trust.Lineage) bool {
	proves := func(cert trust.Cert) bool { return cert.Key == server && cert.Lineage == kit && cert.From(r.site) }
	return slices.ContainsFunc(r.certified, proves) ||
		slices.ContainsFunc(r.terms, func(term event.Term) bool { return r.logs[term].server == server && r.logs[term].kit == kit })
}

// KitChanges is every change that its kit has signed, in force or not. It is the roster's own list, to be read and not kept.
func (r *Roster) KitChanges() []Act { return slices.Clip(r.kitChanges) }

// allowedToKit is what stays valid of the work of the kit that the site had after n changes, which must have been replaced.
// If two servers have recorded the same change, what either allows stays valid.
func (r *Roster) allowedToKit(n int) (allowed Revocation) {
	for _, c := range r.changesEnding(n) {
		allowed = allowed.or(Revocation{Positions: c.Positions, Roster: c.Roster})
	}
	return allowed
}

// changesEnding is the records of the change that replaced that kit.
func (r *Roster) changesEnding(n int) (changes []*KitChange) {
	for ; len(changes) == 0; n++ { // a change may have been left unfinished, and then made again
		for _, act := range r.kitChanges {
			if c := act.Change.KitChange; c.Lineage == r.kit.First(n+1) {
				changes = append(changes, c)
			}
		}
	}
	return changes
}

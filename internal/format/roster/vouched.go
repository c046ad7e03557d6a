package roster

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A revocation names positions, and not what is at them, so a thief could seal something else there. A sound server therefore
// vouches for what it holds. That changes nothing until some server finds that it has been given something else, and
// records a forgery. In that page, only the seals that were vouched for then count, and those that are made later.

// A Vouching says what is at some positions of one page, at which a revoked server's seals are valid.
type Vouching struct {
	_           struct{} `cbor:",toarray"`
	Positions   event.Spans
	Fingerprint event.Hash
	Seals       []SealName // of the runs that have them
}

// A SealName tells one seal from any other in its page.
type SealName struct {
	_        struct{} `cbor:",toarray"`
	From, To uint32
	ID       uint64
}

// NameOf names the seal with an id on a span.
func NameOf(s event.Span, id uint64) SealName { return SealName{From: s.From, To: s.To, ID: id} }

type vouched struct {
	vouchings []Vouching
	settled   event.Spans               // their positions
	forged    map[event.Span]event.Term // by page: the latest term in which a forgery was found there
}

func (v *vouched) vouch(all []Vouching) {
	for _, one := range all {
		if len(one.Positions) > 0 {
			v.vouchings = append(v.vouchings, one)
			v.settled = v.settled.Union(one.Positions)
		}
	}
}

func (v *vouched) noteForgery(at event.Position, found event.Term) {
	if v.forged == nil {
		v.forged = map[event.Span]event.Term{}
	}
	v.forged[at.Page()] = found
}

// SupposeForged notes a forgery with no record, as SupposeAdmitted does an admission. No seal of its page then counts that was
// not vouched for.
func (r *Roster) SupposeForged(at event.Position) { r.noteForgery(at, r.Highest()) }

// Vouchings is the roster's own list, to be read and not kept.
func (r *Roster) Vouchings() []Vouching { return slices.Clip(r.vouchings) }

// Vouched is their positions.
func (r *Roster) Vouched() event.Spans { return r.settled }

// AllowedUnseen is the positions that a revoked server's key may seal, and that no server had when it revoked that key.
// A revocation from before 0.6.0 does not say which those are.
func (r *Roster) AllowedUnseen() (unseen event.Spans) {
	had := map[trust.Key]event.Spans{}
	for _, act := range r.acts {
		if c := act.Change; c.RevokeServer != nil && c.Bounded {
			had[c.RevokeServer.Key] = had[c.RevokeServer.Key].Union(c.Stamped)
		} else if c.KitChange != nil {
			for _, server := range c.KitChange.Servers {
				if _, revokedBefore := had[server]; !revokedBefore {
					had[server] = c.Stamped
				}
			}
		}
	}
	for key, its := range had {
		revocation := r.revoked[key]
		var last event.Term // it can seal nothing of a later one
		for _, log := range revocation.Roster {
			if opener, _ := r.ServerOf(log.Term); opener == key {
				last = log.Term
			}
		}
		for _, span := range revocation.Positions.Minus(its) {
			if span.Term <= last {
				unseen = unseen.Union(event.Spans{span})
			}
		}
	}
	return unseen
}

// Unvouched is the positions at which a revoked server's seals are valid, and for which nobody has vouched.
func (r *Roster) Unvouched() (open event.Spans) {
	for _, revocation := range r.revoked {
		open = open.Union(revocation.Positions)
	}
	return open.Minus(r.settled)
}

// Forged reports whether a forgery has been found in a page.
func (r *Roster) Forged(page event.Span) bool { return r.forged[page] != 0 }

// Disavowed is the positions of a span at which a seal, made for term by, does not count because of a forgery. That takes in
// the finder's own seals, since it may have sealed the forgery again.
func (r *Roster) Disavowed(by event.Term, s event.Span, seal uint64) event.Spans {
	page := s.Page()
	if by > r.forged[page] {
		return nil
	}
	names := func(v Vouching) bool { return v.Positions.Overlaps(page) && slices.Contains(v.Seals, NameOf(s, seal)) }
	if slices.ContainsFunc(r.vouchings, names) {
		return nil
	}
	return r.settled.Within(s)
}

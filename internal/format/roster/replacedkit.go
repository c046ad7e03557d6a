package roster

import (
	"math"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Whoever has a replaced kit can still make any number of servers, and sign records with them. Those records are void, but
// they cannot all be refused: a phone that missed the change may have worked with such a server, and its writes must come to
// review. These rules keep them from harming the site. void.go has one more, that none of their acts is in force.

// lastTermOfReplacedKit bounds the numbers of such servers' terms. Each term must be above all others, so a higher one could
// leave the site with none. By the clock it would take a site 32 years to come so far.
const lastTermOfReplacedKit = math.MaxUint32 - 1<<28

func (r *Roster) usesUpTerms(term event.Term, opener trust.Cert) bool {
	return term.Number() > lastTermOfReplacedKit && !opener.Lineage.Extends(r.trusted)
}

// Belated reports whether a piece has records that a server wrote after its kit was replaced. A server takes those only from
// the site's own phones, or anyone with the old kit could fill every phone's roster.
func (r *Roster) Belated(p Piece) bool {
	kit := r.kit
	if l := r.logs[p.Term]; l != nil {
		kit = l.kit
	} else if r.kit != "" && len(p.Records) > 0 {
		if opening := decode(p.Records[0]).Open; opening != nil {
			kit = opening.Cert.Lineage
		}
	}
	last := event.Position{Term: p.Term, Seq: p.Skip + uint32(len(p.Records))}
	return !kit.Extends(r.kit) && !r.allowedToKit(r.kit.Shared(kit)).Roster.Has(last)
}

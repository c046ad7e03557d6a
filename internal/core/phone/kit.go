package phone

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

// A phone talks to the servers of a would-be successor of its kit, since a server that it trusts has vouched for them. So
// one that was off during a change goes on working. It follows the change, and refuses the old kit, only if:
//
//   - its own user has typed the new kit's code; or
//   - enough phones that it has known for some time have agreed (acquaintances.go); or
//   - a server of the new kit has enrolled it.
//
// Only its user can move it to a kit that does not follow from the one in force.

const agreedKey = "pagreed"

// AgreeToKit records that the phone's user has typed a new kit's code, in place of any earlier one. It needs no server.
func (p *Phone) AgreeToKit(code trust.KitCode) error {
	switch {
	case p.id.retired:
		return ErrRetired
	case p.mirror != nil || p.id.Token != nil:
		return ErrNotEnrolled
	case code == p.codeOf(p.roster.Kit()):
		p.forgetAgreement()
	default:
		p.agreed = &code
		p.store.Put(agreedKey, pack.Record(code))
	}
	return p.LearnRoster(nil) // the change may be on the roster already
}

// KitAgreed is the code that the phone's user has agreed to, until a change of kit takes force. Otherwise it is nil.
func (p *Phone) KitAgreed() *trust.KitCode { return p.agreed }

// KitInForce is the code of the kit that the phone follows. It is zero for the site's first.
func (p *Phone) KitInForce() trust.KitCode { return p.codeOf(p.roster.Kit()) }

func (p *Phone) codeOf(kit trust.Lineage) trust.KitCode {
	if kit == "" {
		return trust.KitCode{}
	}
	return trust.CodeOfKit(kit.Kit(p.id.Site))
}

// hasAgreedTo is never true of a kit that has been replaced, whatever the user has typed.
func (p *Phone) hasAgreedTo(kit trust.Lineage) bool {
	return p.agreed != nil && !p.roster.Kit().Extends(kit) && *p.agreed == p.codeOf(kit)
}

func (p *Phone) forgetAgreement() {
	p.agreed = nil
	p.store.Delete(agreedKey)
}

// refuses reports whether a server is revoked, or its kit replaced. The user's agreement overrules that, since the
// revocation may be a thief's, which only that server's roster can undo.
func (p *Phone) refuses(server trust.Cert) bool {
	return p.roster.Refuses(server) && !p.hasAgreedTo(server.Lineage)
}

// followKit puts in force each change on the roster that the phone has reason to believe.
func (p *Phone) followKit() {
	if p.mirror != nil {
		return
	}
	for _, act := range p.roster.KitChanges() {
		if c := act.Change.KitChange; c.Lineage != p.roster.Kit() && (p.hasAgreedTo(c.Lineage) || p.othersHaveAgreedTo(c)) {
			p.roster.TrustKit(c.Lineage)
			p.forgetAgreement() // if it was to another kit, that one has lost the race
		}
	}
}

func (p *Phone) othersHaveAgreedTo(c *roster.KitChange) bool {
	if !c.Lineage.Extends(p.roster.Kit()) {
		return false
	}
	known := p.longKnown()
	senior := func(m roster.Member) bool { return known.Records.Has(m.Record) }
	return len(p.roster.CountedFor(c, p.codeOf(c.Lineage), senior)) >= roster.AgreementsNeeded(known.Seniors)
}

// A kitStance is what a phone has told its server of the kit.
type kitStance struct {
	inForce trust.Lineage
	agreed  *trust.KitCode
}

// reportKit tells the server where the phone stands, if that has changed.
func (p *Phone) reportKit() {
	stance := kitStance{inForce: p.roster.Kit(), agreed: p.agreed}
	if stance == p.link.kitTold || p.mirror != nil {
		return
	}
	p.link.kitTold = stance
	word := &wire.KitWord{Follows: p.KitInForce()}
	if p.agreed != nil {
		word.Code = *p.agreed
		word.Agreement = new(roster.Agree(p.id.Secret, p.id.Site, *p.agreed))
	}
	p.send(word)
}

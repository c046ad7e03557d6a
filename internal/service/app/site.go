package app

import (
	"encoding/hex"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/app/about"
)

// A statementToCheck is what some address answered when it was asked about its site.
type statementToCheck struct {
	Signed string `json:"signed"`
	// Link, if set, is an invitation, and the statement must be from its site. Otherwise it must be from this phone's.
	Link string `json:"link"`
}

// A checkedStatement is the word of a server of the site that was asked for.
type checkedStatement struct {
	about.Statement
	Key string `json:"key"` // the site's, which tells two sites of one name apart
}

// checkStatement lets the screens believe a site's name, and fetch the release that its server offers.
func (a *App) checkStatement(in statementToCheck) (checkedStatement, error) {
	if in.Link != "" {
		invitation, err := wire.ParseInvitation(in.Link)
		if err != nil {
			return checkedStatement{}, err
		}
		statement, _, err := about.Open([]byte(in.Signed), invitation.Site)
		return checkedStatement{statement, hex.EncodeToString(invitation.Site[:])}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return checkedStatement{}, errNotJoined
	}
	site := a.host.Status().Site
	statement, server, err := about.Open([]byte(in.Signed), site)
	if err == nil && a.revoked(server) {
		err = phrase.Error("refusal.serverRevoked")
	}
	return checkedStatement{statement, hex.EncodeToString(site[:])}, err
}

func (a *App) revoked(server trust.Cert) (revoked bool) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { revoked = p.Roster().Refuses(server) })
	return revoked
}

// slipAddress is the address of the server that made an invitation.
func slipAddress(link string) (string, error) {
	invitation, err := wire.ParseInvitation(link)
	return invitation.URL, err
}

// servers lists where to ask for an update: the server that the phone is linked to or, failing that, wherever
// one may be. A server that speaks a newer protocol gives no link, and is the one that matters most.
func (a *App) servers() []string {
	if linked := a.host.Address(); linked != "" {
		return []string{linked}
	}
	addresses := append([]string{a.cfg.Origin}, a.typed...)
	a.host.Do(func(p *phone.Phone, _ clock.Now) { addresses = append(addresses, p.Addresses()...) })
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

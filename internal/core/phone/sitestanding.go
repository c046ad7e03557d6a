package phone

import (
	"errors"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// siteStandingKey has the last standing that a mirror at headquarters was given, since it may outlive its site.
const siteStandingKey = "pstanding"

func (p *Phone) onSiteStanding(m *wire.SiteStanding) error {
	if m.Caveats == nil {
		m.Caveats = p.link.caveats
	}
	if p.mirror == nil || m.Caveats == nil {
		return errors.New("an unexpected standing")
	}
	p.link.caveats = m.Caveats
	p.siteStanding = m
	if p.savesData {
		p.store.Put(siteStandingKey, pack.Record(m))
	}
	return nil
}

// SiteStanding is the last that a mirror was given, or nil, and whether that was since it started.
func (p *Phone) SiteStanding() (standing *wire.SiteStanding, sinceStart bool) {
	if p.siteStanding != nil {
		return p.siteStanding, true
	}
	if pack.Load(p.store, siteStandingKey, &standing) != nil {
		return nil, false
	}
	return standing, false
}

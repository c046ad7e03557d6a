package app

import (
	"time"
	_ "time/tzdata" // a browser gives Go no time zones

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wording"
	"lifeboat/internal/model/clock"
)

// setBack is how far before its last sync a phone's time must be to show that its date was reset.
const setBack = 10 * time.Minute

// A Clock says how this phone's clock stands. Lengths of time are in milliseconds.
type Clock struct {
	Correction int64 `json:"correction"` // what to add to it to get the site's time
	Dispute    int64 `json:"dispute"`    // how far it is from the server's, if no third clock says which is right
	Lead       int64 `json:"lead"`       // how fast it may still be, by the server or by colleagues' phones
	SetBack    bool  `json:"set_back"`   // it is wrong, and there is no server to say by how much
}

func (a *App) clock(engine phone.Status) (c Clock) {
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		verdict := p.ClockVerdict(now)
		c = Clock{Correction: verdict.Correction, Dispute: verdict.Dispute, Lead: p.ClockLead(now)}
		c.SetBack = !engine.Online && verdict.Dispute == 0 && p.SiteTime(now) < engine.AsOf-setBack.Milliseconds()
	})
	return c
}

// siteNow is the time by which doses fall due and blood expires, in Unix milliseconds. If the phone's date has been reset,
// it is that of the last sync, which the site has surely reached.
func (a *App) siteNow() (ms int64) {
	if engine := a.host.Status(); a.clock(engine).SetBack {
		return engine.AsOf
	}
	a.host.Do(func(p *phone.Phone, now clock.Now) { ms = p.SiteTime(now) })
	return ms
}

func (a *App) setting(name string) (value string) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { value = p.Roster().Setting(name) })
	return value
}

func (a *App) wording() (own wording.Settings) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { own = p.Roster().SettingsUnder(wording.Prefix) })
	return own
}

// zone is the site's time zone or, until it has one, this phone's.
func (a *App) zone() *time.Location {
	for _, name := range []string{a.setting(roster.SettingZone), a.cfg.Zone} {
		if a.lastZone != nil && a.lastZone.String() == name {
			return a.lastZone
		}
		if knownZone(name) != "" {
			a.lastZone, _ = time.LoadLocation(name) // it is known
			return a.lastZone
		}
	}
	return time.Local
}

// knownZone gives a zone's name back, unless there is no such zone.
func knownZone(name string) string {
	if name == "" {
		return ""
	}
	if _, err := time.LoadLocation(name); err != nil {
		return ""
	}
	return name
}

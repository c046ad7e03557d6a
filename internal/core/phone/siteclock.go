package phone

import (
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const (
	siteClockKey = "pclock"
	// promptAnswer is how soon a verdict must come back. A report that was long on its way makes a clock look slow.
	promptAnswer = 30 * time.Second
	// clockSlack is how far back a clock may step without having been set anew.
	clockSlack = time.Minute
)

// A siteClock turns the phone's own clock into the site's time. It is stored, so that it holds through an outage.
type siteClock struct {
	_       struct{} `cbor:",toarray"`
	Verdict wire.ClockVerdict
	Checked int64 // the phone's own clock, when it was last seen to be running on unchanged
}

func loadSiteClock(st store.Store) (c siteClock) {
	if pack.Load(st, siteClockKey, &c) != nil {
		return siteClock{}
	}
	return c
}

// at gives the verdict that holds at a reading of the phone's clock. If someone has put the clock right, the old
// correction would make it wrong again. So when the clock goes back, or has leapt half way to the site's time since it
// was last looked at, the correction becomes a dispute, until a server is heard again.
func (c siteClock) at(wall int64) wire.ClockVerdict {
	since := wall - c.Checked
	if c.size() != 0 && (since < -clockSlack.Milliseconds() || since > c.size()/2) {
		return wire.ClockVerdict{Dispute: c.Verdict.Correction}
	}
	return c.Verdict
}

func (c siteClock) size() int64 { return max(c.Verdict.Correction, -c.Verdict.Correction) }

// ClockVerdict is the site's word on this phone's clock.
func (p *Phone) ClockVerdict(now clock.Now) wire.ClockVerdict { return p.siteClock.at(now.Wall) }

// SiteTime is the site's time in Unix milliseconds, as far as this phone knows it.
func (p *Phone) SiteTime(now clock.Now) int64 { return now.Wall + p.ClockVerdict(now).Correction }

// watchClock keeps a correction from lapsing while the phone's clock runs evenly.
func (p *Phone) watchClock(now clock.Now) {
	p.clockWatch.observe(now)
	c := p.siteClock
	verdict := c.at(now.Wall)
	if verdict != c.Verdict || c.size() != 0 && now.Wall-c.Checked > c.size()/8 {
		p.setClock(now, verdict)
	}
}

func (p *Phone) setClock(now clock.Now, verdict wire.ClockVerdict) {
	p.siteClock = siteClock{Verdict: verdict, Checked: now.Wall}
	p.store.Put(siteClockKey, pack.Record(p.siteClock))
}

// clockReading gives the phone's clock for a report. The server answers only if the phone must correct it.
func (p *Phone) clockReading(now clock.Now) wire.ClockReading {
	p.clockWatch = clockWatch{compared: true, last: now}
	reading := wire.ClockReading{Wall: now.Wall, Verdict: p.ClockVerdict(now)}
	if p.roster.Setting(roster.SettingZone) == "" {
		reading.Zone = p.cfg.Zone
	}
	return reading
}

func (p *Phone) onSetClock(now clock.Now, m *wire.SetClock) {
	if took := now.Wall - m.Wall; took >= 0 && took <= promptAnswer.Milliseconds() {
		p.setClock(now, m.Verdict)
	}
}

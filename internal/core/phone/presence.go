package phone

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/silence"
)

// To a server, a phone that was put away looks like one that has lost its signal in a nurse's hand. So the phone says
// beforehand which it would be.

// presence is what the host has said of the phone's use. A phone that is told nothing is always in use.
type presence struct {
	hidden    bool // its app is not on the screen
	screenOff bool
	charging  bool
	leaving   bool
	opened    silence.Opened
}

// SetShown says whether the phone's app is on the screen.
func (p *Phone) SetShown(shown bool) { p.presence.hidden = !shown }

// SetOpened says which charts of other wards staff may be about to record a dose on.
func (p *Phone) SetOpened(charts silence.Opened) { p.presence.opened = charts }

// Visit is empty once the phone is stopping, which ends its visits.
func (m meshed) Visit() silence.Visit {
	use := m.p.presence
	if use.opened == "" || use.leaving {
		return silence.Visit{}
	}
	return silence.Visit{Opened: use.opened, PutAway: use.hidden || use.screenOff}
}

// Leave says that the phone is about to stop, and will be given no more writes.
func (p *Phone) Leave() { p.presence.leaving = true }

// HasLeft reports whether the server has had the phone's last word, or cannot be given it. A hub does not answer
// a visitor's last word, so that gets all the time that the host allows.
func (p *Phone) HasLeft() bool {
	if p.link != nil && p.link.welcomed {
		return p.link.farewell
	}
	return p.presence.opened == "" || !p.mesh.View().InTouch()
}

func (p *Phone) stance() wire.Stance {
	local, _, _ := p.outbox.writes.counts()
	switch use := p.presence; {
	case local > 0 || !use.hidden && !use.screenOff && !use.leaving:
		return wire.InUse
	case use.charging && !use.leaving:
		return wire.Parked
	}
	return wire.Away
}

func (p *Phone) reportPresence() {
	if word := (wire.Presence{Stance: p.stance(), Last: p.presence.leaving, Opened: p.presence.opened}); word != p.link.presence {
		p.link.presence = word
		p.send(&word)
	}
}

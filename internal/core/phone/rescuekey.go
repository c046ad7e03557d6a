package phone

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
)

// RescueKey is what the phone locks things for, so that they can be rescued with no server and no kit. It takes more than half
// of the site's phones to open, and never more than three. It is blank on a site's only phone, and on one that has no keys yet.
func (p *Phone) RescueKey() (key unlock.RescueKey) {
	inUse := map[event.PhoneID]bool{}
	for _, m := range p.roster.Members() {
		if !m.Revoked && !m.WrittenOff {
			inUse[m.Phone] = true
		}
	}
	if keys := p.Keys(); keys != nil {
		for _, candidate := range keys.Rescue {
			if candidate.Quorum <= len(inUse)/2+1 {
				key = candidate
			}
		}
	}
	return key
}

package app

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// This file is what the screens say while a hub that is short of air holds posts back.

// awaitedNotes says so if the hub has yet to send an open chart's notes and vital signs.
// No dose rests on them, so this is a caveat and no doubt.
func (a *App) awaitedNotes(chains []event.Entity) (caveat phrase.Phrase) {
	a.view(func(v *live.View) {
		for _, chain := range chains {
			if record.TypeOf(chain) == record.PatientType && v.Awaits(topics.Observations(chain)) {
				caveat = stillCatchingUp
			}
		}
	})
	return caveat
}

// hubIsLate reports whether the check has asked a hub that is in reach, and has not had all that it holds. The phone's own
// records are then no evidence that a wristband or a bed is free, a bag unused, or a drug safe.
func (c *check) hubIsLate() bool {
	f := &c.confirmation
	return f.InReach && !f.Relayed && !serving(c.host.Status())
}

package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Copies is how the phone stands with other phones, which matters while it has no server.
type Copies struct {
	InTouch bool `json:"in_touch"` // a hub is answering it
	Alone   bool `json:"alone"`    // it has found none; while it is still looking, neither of these is true
	Copied  int  `json:"copied"`   // its own unsaved writes that three phones hold
	Shared  int  `json:"shared"`   // those that other phones hold, but too few
	Carried int  `json:"carried"`  // the writes that it holds for other phones
}

func (a *App) copies(engine phone.Status) Copies {
	c := Copies{Copied: engine.Copied, Shared: a.shared(engine).Len(), Carried: engine.Carried + engine.Spread}
	a.host.Do(func(p *phone.Phone, _ clock.Now) { c.InTouch, c.Alone = p.Mesh().View().InTouch(), p.Mesh().Alone() })
	return c
}

// shared names the writes that are on another phone, and are not yet copied. With a server, they will be saved in a moment.
func (a *App) shared(engine phone.Status) (ids stretch.Ranges) {
	if !serving(engine) {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { ids = p.Mesh().Shared() })
	}
	return ids
}

// onTooFew is the label of those.
const onTooFew event.State = "shared"

// keptElsewhere is the label of a picture that a spare, a mirror or a USB copy keeps, because the phones have no room for it.
const keptElsewhere event.State = "elsewhere"

// shownState is the state that a write's label shows. Once the server has gone its stamp may be gone too, so it matters
// more that the write has been copied.
func shownState(w phone.Progress, engine phone.Status, shared stretch.Ranges) event.State {
	if w.Verdict != phone.Unopposed {
		return event.Refused
	}
	if w.Copied && (w.State == event.Local || w.State == event.Stamped && !serving(engine)) {
		return event.Copied
	}
	if shared.Has(w.ID) {
		return onTooFew
	}
	if w.Elsewhere {
		return keptElsewhere
	}
	return w.State
}

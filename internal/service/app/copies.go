package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// Copies is how the phone stands with other phones, which matters while it has no server.
type Copies struct {
	InTouch bool `json:"in_touch"` // a hub is answering it
	Alone   bool `json:"alone"`    // it has found none; while it is still looking, neither of these is true
	Copied  int  `json:"copied"`   // its own unsaved writes that three phones hold
	Carried int  `json:"carried"`  // the writes that it holds for other phones
}

func (a *App) copies(engine phone.Status) Copies {
	c := Copies{Copied: engine.Copied, Carried: engine.Carried}
	a.host.Do(func(p *phone.Phone, _ clock.Now) { c.InTouch, c.Alone = p.Mesh().View().InTouch(), p.Mesh().Alone() })
	return c
}

// shownState is the state that a write's label shows. Once the server has gone its stamp may be gone too, so it matters
// more that the write has been copied.
func shownState(w phone.Progress, engine phone.Status) event.State {
	if w.Verdict != phone.Unopposed {
		return event.Refused
	}
	if w.Copied && (w.State == event.Local || w.State == event.Stamped && !serving(engine)) {
		return event.Copied
	}
	return w.State
}

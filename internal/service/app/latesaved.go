package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// lateSaved is the positions that a server held below the end of this app's list, and that came after that list was made.
// No app will ever reach one that is void or written off.
func (a *App) lateSaved() (late event.Spans) {
	files := a.files()
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		if late = files.Late(p.Heard(now).Progress().Settled); len(late) > 0 {
			late = late.Minus(p.Roster().Void()).Minus(p.Roster().WrittenOff())
		}
	})
	return late
}

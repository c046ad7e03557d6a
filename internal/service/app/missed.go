package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// fetchMissed has the engine of an app with no server ask other phones for what that server saved after the last sync.
func (a *App) fetchMissed() {
	if !a.lackedSaved && len(a.wardNews.care) == 0 {
		return
	}
	files := a.files()
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		unreached := files.Unreached(p.Mesh().ViewAt(now).Unposted())
		p.Mesh().WantMissed(now, unreached.Union(a.wardNews.care.Minus(files.Whole())))
	})
}

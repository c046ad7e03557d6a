package app

import (
	"iter"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app/chartcache"
)

// What a save leaves out is filed again at the next start, from the engine's runs and the chart cache's arrivals, so saves
// can be far apart.
const (
	saveEvery = 15 * time.Second // at the most
	// Bytes a second, while nothing would be hard to come by again. The browser writes each of them several times over.
	// An app that is out of sight may be ended at any moment, so it saves sooner.
	saveRateVisible = 4_000
	saveRateHidden  = 16_000
	// After so many entries have come from the server, a save is not put off: the engine's runs do not have them.
	manyFetched = 500
	// Nor is it once so many have been filed, which would take long to file again.
	manyFiled = 50_000
)

// saving is when the chart cache and the board were last put in their store, and how far the next save has got.
type saving struct {
	saved          time.Time
	size           int // the bytes that a save would have written at the last look
	unsaved        bool
	never          bool // see Attach
	fetched, filed int  // entries, since then

	step func() (struct{}, bool) // of the chart cache's tidying; nil unless a save is under way
	stop func()
}

func (s *saving) abandon() {
	if s.step != nil {
		s.stop()
		s.step = nil
	}
}

func (a *App) saveDue(engine phone.Status, visible bool) bool {
	s := &a.saving
	wait := time.Since(s.saved)
	allowed := wait.Seconds() * saveRateHidden
	if visible {
		allowed = wait.Seconds() * saveRateVisible
	}
	switch {
	case !s.unsaved || s.never:
		return false
	case s.filed >= manyFiled || s.fetched >= manyFetched && (a.behind.settled || !serving(engine)):
		return true
	case wait < saveEvery:
		return false
	case !serving(engine):
		return true
	case allowed < float64(s.size):
		return false
	}
	s.size = a.files().Unsaved()
	return allowed >= float64(s.size)
}

// save does a moment's worth of putting the chart cache and the board in their store, if it is time to. It reports whether
// the store should now be synced. The board must have no stale lines.
func (a *App) save(engine phone.Status, visible bool, until time.Time) (sync bool) {
	s := &a.saving
	if s.step == nil && !a.saveDue(engine, visible) {
		return false
	}
	if s.step == nil {
		a.files().Reserve(a.board.save(a.cache))
		s.step, s.stop = iter.Pull(a.files().Tidy(now(), a.need()))
	}
	for _, more := s.step(); more; _, more = s.step() {
		if time.Now().After(until) {
			return false
		}
	}
	a.host.Do(func(p *phone.Phone, _ clock.Now) { a.files().Forget(p.RunStore().Holdings().Sliced) })
	a.files().Save()
	a.board.save(a.cache)
	*s = saving{saved: time.Now()}
	a.behind.counted = false
	return true
}

// need says how much each chart matters. It allows for those that are opened, or that the server's list gives to the
// ward, while the chart cache is tidied.
func (a *App) need() func(event.Entity) chartcache.Need {
	needed := a.needed()
	maps.Copy(needed, a.unsentCharts())
	alerted := map[event.Entity]bool{}
	for _, l := range a.board.Lines {
		for _, chain := range slices.Concat(l.chains(), l.patientChains(), l.Given) {
			alerted[chain] = true
		}
	}
	return func(entity event.Entity) chartcache.Need {
		switch {
		case needed[entity] || a.listedHere()[entity] || a.open.has(entity) || a.board.shows(entity) && !alerted[entity]:
			return chartcache.Needed
		case alerted[entity]:
			return chartcache.Wanted
		}
		return chartcache.Spare
	}
}

package app

import (
	"cmp"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// The filed charts and the board take one part in this many of a budget that was set, or else of the least that there can be.
const cacheShare = 6

// An allowance is the budget that the device's storage gave when it was last looked at. It is zero if the app follows none.
type allowance struct {
	bytes   int64
	weighed time.Time
}

func (cfg Config) allowance() allowance {
	if cfg.Budget != 0 || cfg.Allowance == nil {
		return allowance{}
	}
	return allowance{bytes: cfg.Allowance(), weighed: time.Now()}
}

func (a *App) roomForCharts() int64 { return cmp.Or(a.cfg.Budget, phone.DefaultBudget) / cacheShare }

func (a *App) roomForEngine() int64 {
	return cmp.Or(a.cfg.Budget, a.allowance.bytes, phone.DefaultBudget) - a.roomForCharts()
}

func (a *App) leastForEngine() int64 {
	if a.cfg.Reserve == nil {
		return 0
	}
	return phone.DefaultBudget - a.roomForCharts()
}

// followStorage now and then brings the engine's budget up to date. The caller holds a.working, and not a.mu.
func (a *App) followStorage() {
	if a.allowance.bytes == 0 || time.Since(a.allowance.weighed) < phone.WeighStorageEvery {
		return
	}
	allowed := a.cfg.allowance()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.allowance = allowed
	if budget := a.roomForEngine(); a.host != nil {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { p.SetBudget(budget) })
	}
}

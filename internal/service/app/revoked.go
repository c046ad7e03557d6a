package app

// eraseCharts empties the cache of a phone that is revoked or may not read, once, and reports whether it did so now. None of it is a copy that
// anything rests on. What the engine holds goes only as the server releases it.
func (a *App) eraseCharts() bool {
	if a.chartsErased {
		return false
	}
	a.chartsErased = true
	a.saving.abandon()
	if a.cfg.Cache != nil {
		a.cache = a.cfg.Cache // even if it could not be read
	}
	for key := range a.cache.List() {
		a.cache.Delete(key)
	}
	a.ownWrites.lost = nil
	a.chartCache = nil
	a.board = loadBoard(a.cache)
	a.saving = saving{}
	a.behind = behind{}
	a.listed = listed{}
	a.open = opened{}
	a.colleagues = colleagues{}
	clear(a.answers)
	a.version++
	return true
}

package app

// eraseCharts empties the cache of a phone that is revoked or may not read, once, and reports whether it did so now. None of it is a copy that
// anything rests on. What the engine holds goes only as the server releases it.
func (a *App) eraseCharts() bool {
	if a.chartsErased {
		return false
	}
	a.chartsErased = true
	a.saving.abandon()
	for key := range a.cfg.Cache.List() {
		a.cfg.Cache.Delete(key)
	}
	a.chartCache = nil
	a.board = loadBoard(a.cfg.Cache)
	a.saving = saving{}
	a.behind = behind{}
	a.listed = listed{}
	a.open = opened{}
	clear(a.answers)
	a.version++
	return true
}

package main

import (
	"runtime"
	"sync"

	"lifeboat/internal/event"
	"lifeboat/internal/ledger"
	"lifeboat/internal/stock"
	"lifeboat/internal/store/diskstore"
)

// sheets is the server's own ledger: a file for each page, grouped by entity.
type sheets struct{ *ledger.Ledger }

func openSheets(dir string, runs *stock.Stock) finder {
	return sheets{ledger.Open(runs, must(diskstore.OpenShelf(dir)))}
}

func (s sheets) absorb(items []stock.Item) {
	for _, it := range items {
		s.Absorb(it)
	}
	var thread sync.Mutex
	var running sync.WaitGroup
	var next func(finish func())
	next = func(finish func()) {
		thread.Lock()
		defer thread.Unlock()
		finish()
		for _, job := range s.Jobs(runtime.GOMAXPROCS(0)) {
			running.Go(func() { next(job()) })
		}
	}
	next(func() {})
	running.Wait()
}

func (s sheets) chart(entity event.Entity) []event.Entry { return must(s.Entries(entity)()) }

func (sheets) close() {}

package ledger_test

import (
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

func TestPhotosThatComeBackOneByOneDoNotMultiplyTheFileCache(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	var photos []run.Run
	for range 20 {
		photos = append(photos, site.Stamp(site.Write(0, strings.Repeat("x", run.LargeBody))))
	}
	runs, cache := runstore.Open(memstore.New()), memstore.NewFileCache()
	l := ledger.Open(runs, cache, ledger.Options{})
	cached := func() (bytes int) {
		for _, size := range cache.List() {
			bytes += size
		}
		return bytes
	}
	for i, photo := range photos {
		it, _, err := runs.Add(photo)
		storetest.Must(t, err)
		l.Absorb(it)
		for jobs := l.Jobs(1); len(jobs) > 0; jobs = l.Jobs(1) {
			for _, job := range jobs {
				job()()
			}
		}
		l.Tick(time.Duration(i) * time.Second)
	}
	peak := cached()
	l.Tick(time.Hour)
	if cached() == 0 {
		t.Fatal("nothing was filed")
	}
	if peak > 2*cached() {
		t.Errorf("the cache took %d bytes, for a page of %d", peak, cached())
	}
}

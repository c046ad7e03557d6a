package handset

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// These cover what the apps read within a few seconds of each other.
	pagesDecoded, runsDecoded = 16, 2048
	// itemsByChart covers each ward's slice of every page that a phone can hold.
	itemsByChart = 8192
)

// A Reader lets a site's apps share the decoding of the items that they hold, which each would do on its own processor.
// It is an app.Reader, and is safe for concurrent use.
type Reader struct {
	pages, runs *lru.Cache[runstore.Item, func() ([]event.Entry, error)]
	byChart     *lru.Cache[runstore.Item, func() (map[event.Entity][]byte, error)]
	charts      sync.Map // of func() []event.Entry, by the hash of the stored chart
}

// NewReader makes one that has read nothing.
func NewReader() *Reader {
	r := &Reader{}
	// These fail only for a size below 1.
	r.pages, _ = lru.New[runstore.Item, func() ([]event.Entry, error)](pagesDecoded)
	r.runs, _ = lru.New[runstore.Item, func() ([]event.Entry, error)](runsDecoded)
	r.byChart, _ = lru.New[runstore.Item, func() (map[event.Entity][]byte, error)](itemsByChart)
	return r
}

// shared works a value out once for all who ask. Another phone's failure is not shared.
func shared[V any](cache *lru.Cache[runstore.Item, func() (V, error)], it runstore.Item, work func() (V, error)) (V, error) {
	own := sync.OnceValues(work)
	if earlier, found, _ := cache.PeekOrAdd(it, own); found {
		if value, err := earlier(); err == nil {
			return value, nil
		}
		cache.Add(it, own)
	}
	return own()
}

// All is part of app.Reader.
func (r *Reader) All(it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error) {
	if it.Parts.Has(run.Paged) {
		return shared(r.pages, it, decode)
	}
	return shared(r.runs, it, decode)
}

// Of is part of app.Reader. Notes and vital signs come hollow.
func (r *Reader) Of(charts []event.Entity, it runstore.Item, decode func() ([]event.Entry, error)) (entries []event.Entry, err error) {
	byChart, err := shared(r.byChart, it, func() (map[event.Entity][]byte, error) {
		all, err := decode()
		return encodeByChart(all), err
	})
	for _, chart := range charts {
		entries, _ = event.ReadEntries(entries, byChart[chart]) // they have never left memory
	}
	slices.SortFunc(entries, func(a, b event.Entry) int { return a.Position.Compare(b.Position) })
	return slices.CompactFunc(entries, func(a, b event.Entry) bool { return a.Position == b.Position }), err
}

// Decode is for chartcache.Shortcuts. The apps of a ward start from the same stored charts, and seldom store others.
func (r *Reader) Decode(frames [][]byte, decode func() []event.Entry) []event.Entry {
	first, _ := r.charts.LoadOrStore(event.Digest(slices.Concat(frames...)), sync.OnceValue(func() []event.Entry { return slices.Clone(decode()) }))
	return first.(func() []event.Entry)()
}

// encodeByChart takes a third of the memory of the entries, and gives the collector nothing to follow.
func encodeByChart(entries []event.Entry) map[event.Entity][]byte {
	byChart := map[event.Entity][]byte{}
	for i := range entries {
		e := &entries[i]
		if e.Body == nil && record.KindOf(e.Kind) != record.KindMove {
			continue
		}
		hollowEntry(e)
		for _, entity := range e.Entities {
			byChart[entity] = e.Append(byChart[entity])
		}
	}
	return byChart
}

package ledger

import (
	"fmt"
	"testing"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestASearchOfTheOpenPagePassesOverMostMergesOfOtherCharts(t *testing.T) {
	const merges = 100
	l := Open(runstore.Open(memstore.New()), memstore.NewFileCache(), Options{})
	l.OpenTerm(event.NewTerm(1, 7))
	chart := func(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)} }
	for n := range merges {
		e := event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: uint32(n + 1)}}
		e.Entities, e.Kind, e.Body = []event.Entity{chart(n), chart(n + 1)}, "merge", []byte(`{}`)
		l.Stamp(e, 1, false)
	}
	page, looked := l.sorted[0], 0
	for i := range page.entries {
		if page.mayName(i, hashOf(chart(50))) {
			looked++
		}
	}
	if entries, err := l.files.chart(nil, page, chart(50)); err != nil || len(entries) != 2 || looked > merges/10 {
		t.Errorf("it looks at %d of %d entries, and finds %d: %v", looked, merges, len(entries), err)
	}
}

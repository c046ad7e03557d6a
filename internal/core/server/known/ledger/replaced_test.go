package ledger_test

import (
	"bytes"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// contentsOf is all that a view gives: its history, its holes and its charts.
func contentsOf(t *testing.T, v *ledger.View) (all []byte) {
	t.Helper()
	add := func(e *event.Entry) { all = e.Append(all) }
	storetest.Must(t, v.History(func(e *event.Entry) error { add(e); return nil }))
	storetest.Must(t, v.Holes(add))
	for n := range patients {
		chart, err := v.Charts()(patient(n), nil)
		storetest.Must(t, err)
		for _, e := range event.Pointers(chart) {
			add(e)
		}
	}
	return all
}

func TestASlowReaderGetsItsPagesLongAfterTheyWereReplaced(t *testing.T) {
	f := newFixture(t, 1)
	const early = smallPage / 2
	it, _, err := f.runStore.Add(signer(t, smallTerm).Seal(f.entries[:early], run.Whole, codec.Best).Only(run.Index | run.Essential))
	storetest.Must(t, err)
	f.Absorb(it)
	f.work()
	view := f.View()
	want := contentsOf(t, view)
	forSync, _ := f.Reader(it.Span)

	f.fetch(run.Page)
	f.runStore.Remove(it)
	f.Tick(time.Hour)
	if got := contentsOf(t, view); !bytes.Equal(got, want) {
		t.Error("the view has changed")
	}
	if entries, err := forSync(); err != nil || len(entries) != early {
		t.Errorf("a sync got %d entries, and %v", len(entries), err)
	}
}

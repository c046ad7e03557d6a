package ledger_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"lifeboat/internal/format/run"
	"lifeboat/internal/storage/store/storetest"
)

func TestAReaderThatIsKeptDoesNotKeepItsPageInMemory(t *testing.T) {
	f := newFixture(t, 1)
	f.fetch(run.Whole)
	read, _ := f.Reader(f.entries[0].Position.Span())
	entries, err := read()
	storetest.Must(t, err)
	first := weak.Make(&entries[0])
	f.Tick(time.Minute)
	runtime.GC()
	if first.Value() != nil {
		t.Error("the page is still in memory")
	}
	if again, err := read(); err != nil || len(again) != 1 || again[0].ID != f.entries[0].ID {
		t.Errorf("a second read gives %v, %v", again, err)
	}
}

package cases

import (
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

func TestReadersWhoWaitTogetherShareOneFoldThatHasAllFromBeforeTheyAsked(t *testing.T) {
	const waiting = 3
	site := serverWith("P-1")
	x := NewIndex(site, func() store.FileCache { return memstore.NewFileCache() }, slog.New(slog.DiscardHandler))
	records := func() (n int64) {
		must(0, x.all.read(t.Context(), patience{}, listOf(boardPrefix, func(*Row, *moment) bool { return true }, func(list List) error {
			return list.Each(func(row *Row) error { n = gjson.GetBytes(row.JSON, "records").Int(); return nil })
		})))
		return n
	}
	var readers sync.WaitGroup
	var folds uint32
	x.all.fold = func(from sources, entity event.Entity) (items, []event.Entity, error) {
		folds++ // staff write on the chart during each fold
		must(site.Import(event.Event{
			ID: event.ID{Phone: 8, Boot: 1, Counter: folds}, Time: time.Now().UnixMilli(), Kind: "note",
			Entities: []event.Entity{{Type: record.PatientType, Key: "P-1"}}, Body: []byte(`{"text":"seen"}`),
		}, 0))
		site.Commit()
		for i := 0; folds == 1 && i < waiting; i++ {
			readers.Go(func() {
				if n := records(); n < 2 {
					t.Errorf("a reader who asked after a note is shown %d records", n)
				}
			})
		}
		for folds == 1 && x.all.waiting.Load() < waiting {
			runtime.Gosched()
		}
		return foldChart(from, entity)
	}
	records()
	if readers.Wait(); folds != 2 {
		t.Errorf("the chart was folded %d times", folds)
	}
}

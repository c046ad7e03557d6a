package cases

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

type stillServer struct{ *server.Server }

func (s stillServer) Do(_ context.Context, f func(*server.Server)) error {
	f(s.Server)
	return nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func serverWith(patients ...string) stillServer {
	identity := must(trust.NewServer(must(trust.NewSecret(rand.Reader)), "test", 0, rand.Reader))
	s := must(server.Open(memstore.New(), memstore.NewFileCache(), server.Config{Identity: identity, New: true, Care: Care()}, clock.System()()))
	for i, key := range patients {
		must(s.Import(event.Event{
			ID: event.ID{Phone: 7, Boot: 1, Counter: uint32(i + 1)}, Time: time.Now().UnixMilli(), Kind: "register",
			Entities: []event.Entity{{Type: "patient", Key: key}}, Body: []byte(`{"name":"Omar","ward":"A","admit":true}`),
		}, 0))
	}
	s.Commit()
	return stillServer{s}
}

func TestAChartWhoseFoldPanicsIsMarkedAndHarmsNoOther(t *testing.T) {
	site, files := serverWith("P-1", "P-BAD", "P-2"), memstore.NewFileCache()
	for range 2 { // the second starts from what the first saved
		x := NewIndex(site, func() store.FileCache { return files }, slog.New(slog.DiscardHandler))
		x.all.fold = func(from sources, entity event.Entity) (items, []event.Entity, error) {
			if entity.Key == "P-BAD" {
				panic("a bug")
			}
			return foldChart(from, entity)
		}
		x.CatchUp(t.Context())
		var rows []string
		must(0, x.Board(t.Context(), "A", time.Time{}, func(list List) error {
			return list.Each(func(row *Row) error {
				rows = append(rows, gjson.GetBytes(row.JSON, "key").Str+gjson.GetBytes(row.JSON, `alerts.#(kind=="unfolded").kind`).Str)
				return nil
			})
		}))
		if !slices.Equal(rows, []string{"P-BADunfolded", "P-1", "P-2"}) {
			t.Errorf("the board has %q", rows)
		}
		found, report := must(x.Find(t.Context(), "omar", time.Time{})), must(x.Report(t.Context(), "", time.Time{}))
		want := len(site.Status().Except) + 1
		if len(found.Patients) != 2 || len(found.Standing.Except) != want || len(report.Standing.Except) != want {
			t.Errorf("%d are found, except %q, and the report is except %q", len(found.Patients), found.Standing.Except, report.Standing.Except)
		}
	}
}

package cases

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

func TestWhatWasListedBeforeAnUpgradeIsListedFirstAfterIt(t *testing.T) {
	site, files := serverWith("quiet-1"), memstore.NewFileCache()
	id := event.ID{Phone: 8, Boot: 1}
	write := func(entityType, key, kind, body string) {
		id.Counter++
		must(site.Import(event.Event{
			ID: id, Time: time.Now().UnixMilli(), Kind: kind, Entities: []event.Entity{{Type: entityType, Key: key}}, Body: []byte(body),
		}, 0))
	}
	write(record.UnitType, "u-quiet", "blood_receive", `{}`)
	for n := range 20 {
		patient, unit := fmt.Sprint("x-", n), fmt.Sprint("x", n)
		write(record.PatientType, patient, "register", `{"name":"Omar","ward":"A","admit":true}`)
		write(record.PatientType, patient, "discharge", `{"outcome":"home"}`)
		write(record.UnitType, unit, "blood_receive", `{}`)
		write(record.UnitType, unit, "blood_discard", `{}`)
	}
	site.Commit()
	indexOf := func(release string) *Index {
		x := NewIndex(site, func() store.FileCache { return files }, slog.New(slog.DiscardHandler))
		x.Release, x.Pace.ChartsInAStep, x.Pace.ShortBacklog = release, 1, 1
		return x
	}
	ctx := t.Context()
	indexOf("old").CatchUp(ctx)

	hasOnly := func(want string) func(List) error {
		return func(list List) error {
			var keys []string
			err := list.Each(func(row *Row) error {
				keys = append(keys, gjson.GetBytes(row.JSON, "key").Str)
				return nil
			})
			if !slices.Equal(keys, []string{want}) || list.Unread != 20 {
				t.Errorf("the first list has %q with %d charts unread, want %s with 20", keys, list.Unread, want)
			}
			return err
		}
	}
	upgraded := indexOf("new")
	must(0, upgraded.Board(ctx, "", time.Now(), hasOnly("quiet-1")))
	must(0, upgraded.Blood(ctx, true, time.Now(), hasOnly("u-quiet")))
}

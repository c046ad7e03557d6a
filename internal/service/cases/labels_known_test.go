package cases

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestABagsRowIsNoLargerInALargeDonation(t *testing.T) {
	bytesPerBag := func(bags int) (bytes int) {
		site := serverWith()
		label := func(n int) event.Entity {
			return event.Entity{Type: record.UnitType, Key: fmt.Sprintf("G000000000000-E%04dV00", n)}
		}
		for n := range bags {
			must(site.Import(event.Event{
				ID: event.ID{Phone: 8, Boot: 1, Counter: uint32(n + 1)}, Time: time.Now().UnixMilli(), Kind: "blood_receive",
				Entities: []event.Entity{label(n)}, Body: []byte(`{"group":"O-","product":"red_cells","expires":"2099-01-01"}`),
			}, 0))
		}
		site.Commit()
		view := ViewOf(site.Server)
		plain, read := WithKin(view.Site(nil), view.Charts, view.Kin)
		rows, chains, err := foldBlood(plain, read, label(0))
		if err != nil || len(chains) < bags {
			t.Fatalf("%d of %d bags were read: %v", len(chains), bags, err)
		}
		for _, row := range rows {
			bytes += len(row)
		}
		return bytes / bags
	}
	few, many := bytesPerBag(5), bytesPerBag(100)
	knownbug.Expect(t, "S57", many < 2*few, "each of 5 bags takes %d bytes, and each of 100 takes %d", few, many)
}

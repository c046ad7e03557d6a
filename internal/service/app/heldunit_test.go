package app

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func TestATransfusionIsWarnedOfWhileARecordOfItsUnitAwaitsReview(t *testing.T) {
	for _, label := range []string{redCells, blood.DonationOf(redCells)} {
		t.Run(label, func(t *testing.T) { expectWarningOfHeldDiscard(t, label) })
	}
}

func expectWarningOfHeldDiscard(t *testing.T, label string) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.write(patient("P-1"), "register", `{"blood_group":"A+"}`)
		w.write(unit(redCells), "blood_receive", `{"expires":"2999-01-01","group":"A+","product":"red_cells"}`)
		discard := event.Event{ID: event.ID{Phone: 7, Boot: 1, Counter: 1}, Time: 1000, Kind: "blood_discard", Entities: []event.Entity{unit(label)}, Body: []byte(`{}`)}
		expectWarned := func(want bool) {
			w.work(listHolds)
			if got := w.bea.unitWarnings(`"patient":"P-1"`); strings.Contains(got, english.Of(partOfUnit)) != want {
				t.Errorf("giving the bag draws %q", got)
			}
		}
		w.do(func(srv *server.Server) { must(0, srv.ImportUndecided(discard, event.Position{})) })
		expectWarned(true)
		w.do(func(srv *server.Server) { must(0, srv.RejectEvents([]event.ID{discard.ID})) })
		expectWarned(false)
	})
}

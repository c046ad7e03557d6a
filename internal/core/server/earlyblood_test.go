package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store/memstore"
)

func TestTheEarlyBoardHasAPatientsAlertOfWrongBlood(t *testing.T) {
	t.Run("the snapshot has the unit", func(t *testing.T) { wantEarlyAlertOfBlood(t, "U-1") })
	t.Run("it has two spellings, so the board waits for its page", func(t *testing.T) { wantEarlyAlertOfBlood(t, "u-1") })
}

// wantEarlyAlertOfBlood has unit U-1 given long ago to a patient who is still in care, under a label as it was typed.
func wantEarlyAlertOfBlood(t *testing.T, typed string) {
	s := newSite(t, shortPaged, make([]phone.Config, 3)...)
	write := func(kind, body string, on ...event.Entity) {
		must(s.phones[0].Write(s.now, event.Write{Entities: on, Kind: kind, Body: []byte(body)}))
	}
	omar, unit := patientNamed("omar"), event.Entity{Type: record.UnitType, Key: "U-1"}
	write("register", `{"ward":"0","admit":true,"blood_group":"O-"}`, omar)
	write("blood_receive", `{"group":"A+","product":"red_cells"}`, unit)
	write("transfusion", `{}`, omar, event.Entity{Type: record.UnitType, Key: typed})
	for range shortPage - 3 {
		write("note", `{}`, omar)
	}
	for page := range longPages - 1 {
		other := patientNamed(fmt.Sprint("gone-", page))
		write("register", `{"ward":"1","admit":true}`, other)
		for range shortPage - 2 {
			text := make([]byte, 300)
			must(s.random.Read(text))
			write("note", fmt.Sprintf(`{"text":"%x"}`, text), other)
		}
		write("discharge", `{"outcome":"home"}`, other)
		s.run(100 * time.Millisecond)
		s.now.Wall += time.Hour.Milliseconds()
	}
	s.syncAll()
	s.cfg.Care = cases.Care()
	s.replace()
	// alerts gives nothing for a board that says that it is not all there.
	alerts := func() (json string) {
		x := s.index(memstore.NewFileCache(), "")
		x.Pace.ChartsInAStep, x.Pace.ShortBacklog = 1000, 1000
		s.board(x) // so that the next has the pages fetched that this lacked
		check(t, x.Board(t.Context(), "", time.Now(), func(list cases.List) error {
			if list.Unread > 0 {
				return nil
			}
			return list.Each(func(r *cases.Row) error { json = gjson.GetBytes(r.JSON, "alerts").Raw; return nil })
		}))
		return json
	}
	var early string
	var waited bool
	s.jobsInATick = 2
	s.rebuildUntil(func() bool {
		if cases.CanBeEarly(s.server) {
			early = alerts()
			waited = waited || early == ""
		}
		return early != ""
	})
	if final := alerts(); early != final || !strings.Contains(final, record.AlertMismatch) {
		t.Errorf("early:\n%s\nfinal:\n%s", early, final)
	}
	if waited != (typed != unit.Key) {
		t.Errorf("the board waited: %v", waited)
	}
}

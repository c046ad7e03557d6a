package app

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

// imports has the server take a write about P-1 from one boot of another site's phone 7.
func (s *testSite) imports(boot uint64, counter uint32, kind, body string) {
	e := event.Event{
		ID: event.ID{Phone: 7, Boot: boot, Counter: counter}, Time: time.Now().UnixMilli(),
		Entities: []event.Entity{patient("P-1")}, Kind: kind, Body: []byte(body),
	}
	s.do(func(srv *server.Server) { must(srv.Import(e, 0)) })
}

func (s *testSite) findsItCopied() {
	s.do(func(srv *server.Server) { must(0, srv.ImportCopied([]event.PhoneID{7})) })
}

func TestAPatientIsOnTheBoardOnceTheirAuthorIsKnownToBeOfTheWard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.imports(1, 1, "register", `{"name":"Amal"}`)
		a.use(listHolds, onScreen)
		if keys := a.boardKeys(); len(keys) != 0 {
			t.Fatalf("with a patient of no ward, the board is %q", keys)
		}
		s.do(func(srv *server.Server) { must(0, srv.ImportWards([]roster.Assignment{{Line: 7, Ward: "A"}})) })
		a.use(listHolds, onScreen)
		if keys := a.boardKeys(); len(keys) != 1 {
			t.Errorf("the board is %q", keys)
		}
	})
}

func TestTheBoardShowsADisputeOnceAPhoneIsKnownToBeCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		a := s.enrol("nurse", "A")
		s.imports(1, 1, "register", `{"name":"Amal","ward":"A"}`)
		s.imports(1, 2, "triage", `{"category":"red"}`)
		s.imports(2, 1, "triage", `{"category":"green"}`)
		a.use(listHolds, onScreen)
		s.findsItCopied()
		a.use(listHolds, onScreen)
		if board := ask[[]clinic.Summary](a, "board", "null"); len(board) != 1 || !board[0].Triage.Disputed {
			t.Errorf("the board is %+v", board)
		}
	})
}

func TestTheListOfChartsReadsADateInTheSitesZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.cfg.Care = cases.Care()
		s.stop()
		s.start()
		a := s.enrol("nurse", "A")
		s.write(patient("P-1"), "register", `{"ward":"A","admit":true,"at":"1999-12-30T20:00:00-05:00"}`)
		s.write(patient("P-1"), "discharge", `{"at":"1999-12-30T21:00:00-05:00"}`)
		s.write(patient("P-1"), "register", `{"ward":"A","admit":true,"at":"1999-12-31"}`)
		for lines, zone := range []string{"UTC", "America/Lima"} {
			s.do(func(srv *server.Server) { must(0, srv.Set(roster.SettingZone, zone)) })
			a.use(listHolds, onScreen)
			if list, _ := a.files().List(); len(list.Lines) != lines {
				t.Errorf("in %s the list is %+v", zone, list.Lines)
			}
		}
	})
}

func TestTheListOfChartsHasAPatientWhomTwoCopiesOfAPhoneDispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.enrol("other", "A").Close()
		s.imports(1, 1, "register", `{"name":"Amal","ward":"A","admit":true}`)
		s.imports(1, 2, "move", `{"ward":"B"}`)
		s.imports(2, 1, "discharge", `{"outcome":"left"}`)
		s.findsItCopied()
		a := s.enrol("nurse", "B")
		a.use(listHolds, onScreen)
		if list, _ := a.files().List(); len(list.Lines) != 1 || !slices.Contains(list.Lines[0].Wards, "B") {
			t.Errorf("the list is %+v", list.Lines)
		}
	})
}

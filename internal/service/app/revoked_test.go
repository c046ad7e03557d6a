package app

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestARevokedAppErasesItsCharts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.write(event.Entity{Type: "patient", Key: "P-1"}, "register", `{"name":"Amina Yusuf","ward":"A"}`)
		a := s.enrol("amal", "A")
		a.use(time.Minute, onScreen)
		if len(a.board.Lines) != 1 || len(a.cfg.Cache.List()) == 0 {
			t.Fatalf("the board has %d lines, and the cache %v", len(a.board.Lines), a.cfg.Cache.List())
		}
		s.do(func(srv *server.Server) {
			if err := srv.Revoke("amal"); err != nil {
				t.Error(err)
			}
		})
		a.use(time.Minute, onScreen)
		a.doseWarnings("P-1", "morphine")
		if found := a.files().Find("Amina"); len(a.board.Lines)+len(a.cfg.Cache.List())+len(found) > 0 {
			t.Fatalf("the board has %d lines, the cache %v, and Find %v", len(a.board.Lines), a.cfg.Cache.List(), found)
		}
	})
}

func TestARevokedServersRecordStaysOutWhenTheAppOpensWithNoServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		others := []offline{s.enrol("b1", "A"), s.enrol("b2", "A"), s.enrol("b3", "A")}
		a := s.enrol("amal", "A")
		s.write(patient("P-1"), "register", `{"ward":"A"}`)
		allergy := s.write(patient("P-1"), "allergy", `{"substance":"penicillin"}`)
		for _, other := range others {
			other.use(5*time.Second, onScreen)
		}
		for _, other := range others {
			other.Close()
		}
		s.write(patient("P-1"), "correction", fmt.Sprintf(`{"target":"%s"}`, allergy))
		a.use(3*saveEvery, onScreen)
		a.Close()

		stolen := s.cfg.Identity.Secret.Key()
		s.replace()
		for _, other := range others {
			s.open(Config{Store: other.records, Cache: other.cache})
		}
		time.Sleep(2 * time.Minute)
		s.do(func(srv *server.Server) { must(0, srv.RevokeServer(s.root, stolen)) })
		a = s.open(Config{Store: a.records, Cache: a.cache})
		a.use(3*saveEvery, onScreen)
		if len(a.chartOf("P-1").Allergies) != 1 {
			t.Fatal("the correction counts though its server is revoked")
		}
		a.Close()
		a = openOffline(t, a.records, a.cache)
		chart := a.chartOf("P-1")
		a.settle()
		if board := foldedBoard(a.App); len(chart.Allergies) != 1 || len(board[0].Allergies) != 1 {
			t.Errorf("the chart has %v, and the board %v", chart.Allergies, board[0].Allergies)
		}
	})
}

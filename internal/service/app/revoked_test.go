package app

import (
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
		if found := a.files().Find("Amina"); len(a.board.Lines)+len(a.cfg.Cache.List())+len(found) > 0 {
			t.Fatalf("the board has %d lines, the cache %v, and Find %v", len(a.board.Lines), a.cfg.Cache.List(), found)
		}
	})
}

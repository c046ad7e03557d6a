package app

import (
	"fmt"
	"testing"
	"testing/synctest"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestTheOverviewFollowsOtherWards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSite(t, 64)
		s.enrol("other", "B")
		s.do(func(srv *server.Server) { must(0, srv.Set(roster.SettingBeds, "A: 1\nB: 1-3")) })
		s.write(patient("P-1"), "register", `{"ward":"B","bed":"1"}`)
		s.write(patient("P-2"), "register", `{"ward":"B"}`)
		a := s.enrol("nurse", "A")
		if first := ask[Overview](a, "overview", "10"); first.Uncounted != 2 {
			t.Errorf("before it has read them, %d charts are said to be uncounted", first.Uncounted)
		}
		expect := func(want string) {
			t.Helper()
			var o Overview
			for range 3 {
				a.use(syncEvery, onScreen)
				o = ask[Overview](a, "overview", "10")
			}
			got := fmt.Sprintf("%v %v free, %d waiting, %d for theatre", o.Wards[0].Free, o.Wards[1].Free, o.AllWaiting, o.AllTheatre)
			if got != want || o.Uncounted != 0 {
				t.Errorf("got %s, with %d uncounted; want %s", got, o.Uncounted, want)
			}
		}
		expect("[1] [2 3] free, 1 waiting, 0 for theatre")
		s.write(patient("P-2"), "move", `{"ward":"B","bed":"3"}`)
		s.write(patient("P-2"), "task", `{"task":"theatre"}`)
		s.write(patient("P-1"), "move", `{"ward":"A","bed":"1"}`)
		expect("[] [1 2] free, 0 waiting, 1 for theatre")
		s.write(patient("P-3"), "register", `{"ward":"B"}`)
		s.write(patient("P-4"), "register", `{"ward":"B"}`)
		s.write(patient("P-1"), "discharge", `{"outcome":"home"}`)
		expect("[1] [1 2] free, 2 waiting, 1 for theatre")
		s.write(patient("P-4"), "merge", `{"into":"P-3"}`, patient("P-3"))
		s.write(patient("P-2"), "discharge", `{"outcome":"transferred"}`)
		expect("[1] [1 2 3] free, 1 waiting, 0 for theatre")
		s.stop()
		a.write("P-5", "register", `"body":{"ward":"B","bed":"2"}`)
		expect("[1] [1 3] free, 1 waiting, 0 for theatre")
	})
}

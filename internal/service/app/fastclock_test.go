package app

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/service/english"
)

func TestAFastClockDoesNotMakeAColleaguesDoseLookOld(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fast    time.Duration
		restart bool
	}{
		"it jumps":             {5 * time.Hour, false},
		"it starts wrong":      {5 * time.Hour, true},
		"it starts, and right": {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := newSilentWard(t, rand.New(rand.NewPCG(1, 0)))
				if !w.hasHub {
					w.hasHub = true
					w.startHub("desk", "office")
				}
				w.write(patient("Q"), "register", `{"ward":"A"}`)
				w.write(patient("Q"), "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","every_h":4}`)
				w.pass(time.Minute)
				w.toggleServer(nil)
				w.pass(time.Minute)
				giver, other := w.nurses[0], w.nurses[1]
				giver.write("Q", "drug_dose", morphineDose)
				other.clock.Store(test.fast.Milliseconds())
				if test.restart {
					w.restart(other)
				}
				w.pass(time.Minute)

				wantState, wantWarning := drugs.DueUnknown, "clock was wrong"
				if test.fast == 0 {
					wantState, wantWarning = drugs.DueYes, "was given"
				}
				if got := english.Each(other.warningsOn("Q", morphineDose)); len(got) != 1 || !strings.Contains(got[0], wantWarning) {
					t.Errorf("a second dose draws %q, want %q", got, wantWarning)
				}
				if o := other.lockedChart(Query{Key: "Q", Lines: 10}).Orders[0]; o.DueState != wantState {
					t.Errorf("her chart has the order as %q, want %q", o.DueState, wantState)
				}
				plain := func(n *nurse) bool {
					return slices.ContainsFunc(ask[[]Row](n.offline, "board", "null"), func(r Row) bool { return r.Key == "Q" && len(r.Due) > 0 })
				}
				if plain(other) != (test.fast == 0) || !plain(giver) {
					t.Errorf("the next dose is plain on her board: %v, and on her colleague's: %v", plain(other), plain(giver))
				}
			})
		})
	}
}

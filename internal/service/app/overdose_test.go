package app

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
)

func TestAWeightPutsAnEarlierOverdoseOnTheBoard(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.do(func(s *server.Server) { must(0, s.Set(roster.SettingDrugs, "morphine | 0.2 mg/kg")) })
		for _, step := range []struct {
			vitals  string
			hazards int
		}{{`{"pulse":90}`, 0}, {`{"pulse":90}`, 0}, {`{"weight":10}`, 1}} {
			w.write(patient("P-1"), "vitals", step.vitals)
			w.work(time.Minute)
			if got := ask[[]Row](w.bea, "board", "null")[0].Hazards; len(got) != step.hazards {
				t.Errorf("after %s the board has the hazards %q", step.vitals, got)
			}
		}
	})
}

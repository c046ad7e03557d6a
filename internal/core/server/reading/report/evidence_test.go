package report

import (
	"testing"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/rebuild/rollcall"
	"lifeboat/internal/format/run"
)

func TestASiteIsWholeOnlyWithEveryEntryAndEveryPhone(t *testing.T) {
	for name, c := range map[string]struct {
		lacked    int
		straggler bool
		roll      rollcall.Result
		want      State
	}{
		"all is here":                      {want: Whole},
		"a phone is unheard":               {roll: rollcall.Result{Unheard: []string{"ann"}}, want: CaughtUp},
		"the roster is in doubt":           {roll: rollcall.Result{Doubted: true}, want: CaughtUp},
		"entries are missing":              {lacked: 3, want: Gaps},
		"their phone has just dropped out": {lacked: 3, straggler: true, want: Rebuilding},
	} {
		h := historytest.New(t, "ann")
		h.Hold(h.Seal(h.Stamp(10)[c.lacked:], run.Whole))
		shortfall := Shortfall(h.History, func() bool { return c.straggler })
		if st := StandingOf(h.History, Evidence{Roll: c.roll, Shortfall: shortfall}); st.State != c.want || st.Missing != c.lacked {
			t.Errorf("%s: %s, with %d missing", name, st.State, st.Missing)
		}
	}
}

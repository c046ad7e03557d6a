package drill

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/drill/logbook"
)

func TestTheVerdictNamesEachMissAndEachLoss(t *testing.T) {
	old := logbook.Toll{Count: 1, Oldest: 900, LongestProtected: 899}
	for want, plant := range map[string]func(*Report, *survival){
		"PASS: every promise held":                    func(*Report, *survival) {},
		"promise 12 (seen_p99_ms is 2001, over 2000":  func(r *Report, _ *survival) { r.SeenP99Ms = new(2001.0) },
		"promise 13 (copied_p99_ms":                   func(r *Report, _ *survival) { r.CopiedP99Ms = new(2001.0) },
		"promise 13 (routine_seen_p99_ms":             func(r *Report, _ *survival) { r.RoutineSeenP99Ms = 3001 },
		"promise 13 (routine_protected_p99_ms":        func(r *Report, _ *survival) { r.RoutineProtectedP99Ms = 2001 },
		"13 (rebuild_seen_p99_ms of server B":         func(r *Report, _ *survival) { r.Rebuilds[0].RebuildSeenP99Ms = 3001 },
		"13 (protected_p99_ms of server B":            func(r *Report, _ *survival) { r.Rebuilds[0].ProtectedP99Ms = 2001 },
		"14 (spread_s of server B is 601":             func(r *Report, _ *survival) { r.Rebuilds[0].SpreadS = new(601.0) },
		"14 (spread_s of server B is 700":             func(r *Report, _ *survival) { r.Rebuilds[0].SpreadS = nil },
		"13 (care_ready_s of server B had not come":   func(r *Report, _ *survival) { r.Rebuilds[0].CareReadyS, r.Rebuilds[0].CareWrongS = nil, new(4.0) },
		"5 (board_s of server B had not come":         func(r *Report, _ *survival) { r.Rebuilds[0].BoardS, r.Rebuilds[0].SettledS = nil, new(20.0) },
		"PASS: no promise was missed, but care was":   func(r *Report, _ *survival) { r.Rebuilds[0].CareReadyS, r.Rebuilds[0].CareWrongS = nil, new(3.0) },
		"PASS: no promise was missed":                 func(r *Report, _ *survival) { r.Rebuilds[0].BoardS = nil },
		"memory (server_peak_mib of server B is 1025": func(r *Report, _ *survival) { r.Rebuilds[0].ServerPeakMiB = 1025 },
		"14 (oldest_lost_s is 900":                    func(r *Report, run *survival) { r.OldestLostS, run.Text = 900, old },
		"15 (oldest_picture_lost_s is 900":            func(r *Report, run *survival) { r.OldestPictureLostS, run.Pictures = 900, old },
		"PASS, BUT 2 records were LOST FOR GOOD, up to 900 s old. ": func(r *Report, run *survival) {
			r.LostForGood, r.OldestLostS, run.Text, run.enough = 2, 900, old, false // too few phones are left for promise 14
		},
		"PASS, BUT 1 of 5 pictures were LOST": func(r *Report, _ *survival) { r.LostForGood, r.PicturesLostForGood, r.PicturesWritten = 1, 1, 5 },
		"1 false claims; MISSED promise 12":   func(r *Report, _ *survival) { r.FalseClaims, r.SeenP99Ms = 1, new(2001.0) },
	} {
		r := &Report{SeenP99Ms: new(2000.0), CopiedP99Ms: new(2000.0), RoutineSeenP99Ms: 3000, RoutineProtectedP99Ms: 2000, Rebuilds: []Rebuild{
			{Server: "B", RebuildS: new(5.0), SpreadS: new(600.0), LivedS: 700, RebuildSeenP99Ms: 3000, ProtectedP99Ms: 2000},
			{Server: "C", Spare: true},
		}}
		b := &r.Rebuilds[0]
		b.CareReadyS, b.CareWrongS, b.BoardS, b.WatchedS = new(50.0), new(49.0), new(9.0), 60
		run := survival{enough: true, periodS: 300, memoryMiB: 1024}
		plant(r, &run)
		r.findMisses(run)
		if got := r.Summary(); !strings.Contains(got, want) || r.Flawless() != strings.HasPrefix(want, "PASS:") {
			t.Errorf("got %q, want %q in it", got, want)
		}
		series := &Series{}
		if series.add(1, r, nil); strings.Contains(series.String(), "every promise held") != strings.Contains(want, "every promise held") {
			t.Errorf("with %q, a series says %q", want, series)
		}
	}
}

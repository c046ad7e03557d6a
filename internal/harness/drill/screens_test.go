package drill_test

import (
	"slices"
	"testing"

	"lifeboat/internal/harness/drill"
)

func TestNoTimeIsSkippedUntilTheScreensAndTheBoardAreRight(t *testing.T) {
	t.Parallel()
	// The only writes after the history are those that the outage's end finds waiting, so the screens can stay right.
	report := pass(t, drill.Options{Scenario: small(t, `"watch_s": 600, "run_s": 60,`, destroyed, replaced)})
	r := report.Rebuilds[0]
	if r.CareReadyS == nil || r.CareBackS == nil || r.BoardS == nil || r.SpreadS == nil {
		t.Fatalf("a time never came:\n%v", report)
	}
	if r.WatchedS < max(*r.CareReadyS, *r.BoardS) || *r.CareBackS > *r.CareReadyS {
		t.Errorf("time was skipped before they came:\n%v", report)
	}
	if connected := r.Time.Phases[0]; connected.Phones == 0 || connected.LastS == nil {
		t.Errorf("the report does not say when the phones connected: %+v", connected)
	}
}

func TestAppsThatHearNothingAreNeverReady(t *testing.T) {
	t.Parallel()
	// A trickle keeps two phones in the server's reach, and gets nothing to them in time.
	fade := `{"at_s": 0, "do": "phone_fades", "phones": "4,5", "mbit_s": 0.001, "for_s": 75}`
	report := pass(t, drill.Options{Scenario: small(t, `"watch_s": 14, "writes_per_s": 10, "run_s": 120,`, destroyed, fade, replaced)})
	r := report.Rebuilds[0]
	if r.CareReadyS != nil && *r.CareReadyS < 14 || r.WatchedS < 14 || r.RebuildSeenP99Ms < 3000 || !missed(report, "rebuild_seen_p99_ms") {
		t.Errorf("want the screens wrong until the fade ends, and the verdict to say so:\n%v", report)
	}
}

func missed(r *drill.Report, measure string) bool {
	return slices.ContainsFunc(r.Missed, func(m drill.Miss) bool { return m.Measure == measure })
}

func TestTheAgeOfWhatIsLostForGoodIsReported(t *testing.T) {
	t.Parallel()
	events := eventsFile(t, dose(0, -50, `"body":{}`), dose(1, 100, `"body":{}`), dose(1, 200, `"body":{}`),
		`{"phone":1,"t":300,"type":"patient","key":"P-1","kind":"photo","body":{"image":"AAAA"}}`)
	report := pass(t, drill.Options{Events: events, Scenario: small(t, `"phones": {"native": "none"}, "run_s": 1100,`, destroyed,
		`{"at_s": 1000, "do": "phone_lost", "phones": "1"}`, `{"at_s": 1010, "do": "server_starts"}`)})
	if report.LostForGood != 3 || report.PicturesLostForGood != 1 || report.PicturesWritten != 1 || report.Flawless() {
		t.Errorf("want two doses and a picture lost:\n%v", report)
	}
	if late := report.OldestLostS - 900; late < 0 || late > 10 || report.OldestLostS-report.OldestPictureLostS < 199 || missed(report, "oldest_lost_s") {
		t.Errorf("want ages of 900 and 700 s, and no promise missed, since browsers have no holders:\n%v", report)
	}
}

func TestSearchesForAServerTakeAir(t *testing.T) {
	t.Parallel()
	// A lone phone finds nobody to talk to, and soon searches seldom for hubs. It goes on searching for a server.
	report := pass(t, drill.Options{Scenario: small(t, `"phones": {"count": 1, "wards": 1}, "events": 10, "writes_per_s": 0, "outage_real_s": 20,
		"channels": [{"mbit_s": 20, "wifi": {"access_us": 20000}}],`, destroyed, `{"at_s": 600, "do": "server_starts"}`)})
	if *report.OutageAirShare < 0.03 { // each search is two turns of 40 ms, and one is due every 1.4 s
		t.Errorf("the searches took %v of the air", *report.OutageAirShare)
	}
}

func TestAPhoneThatJoinsInAnOutageWritesItsLinesOnceItIsInvited(t *testing.T) {
	t.Parallel()
	report := pass(t, drill.Options{Scenario: small(t, "", destroyed, `{"at_s": 20, "do": "phone_wiped", "phones": "2"}`,
		`{"at_s": 30, "do": "phone_joins", "phones": "2"}`, replaced,
		`{"at_s": 100, "do": "phone_wiped", "phones": "2"}`, `{"at_s": 110, "do": "phone_joins", "phones": "2"}`)})
	if report.UnwrittenLines != 0 {
		t.Errorf("lines were not written:\n%v", report)
	}
}

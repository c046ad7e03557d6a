package drill_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/harness/drill"
)

// Each of these is a way in which a comparable system has failed its users.
var fieldFailures = map[string]func(*testing.T){
	"a rolled-back server refills unaided": func(t *testing.T) {
		wantAll(t, pass(t, drill.Options{Scenario: small(t, "", backedUp, destroyed, rolledBack)}), "whole")
	},
	"phones delete nothing to match a rolled-back server": func(t *testing.T) {
		wantAll(t, pass(t, drill.Options{Scenario: small(t, "", backedUp, destroyed, rolledBack,
			`{"at_s": 90, "do": "server_dies", "server": "B", "disk": "destroyed"}`,
			`{"at_s": 91, "do": "server_starts", "server": "C", "disk": "blank"}`)}), "whole")
	},
	"live writes are stamped while a rebuild fills the channel": func(t *testing.T) {
		report := pass(t, drill.Options{Scenario: small(t, `"events": 6000, "writes_per_s": 10, "channels": [{"mbit_s": 0.5}],`, destroyed, replaced)})
		wantAll(t, report, "whole")
		if r := report.Rebuilds[0]; r.WriteSamples == 0 || r.WriteP99Ms/1000 >= *r.RebuildS-*r.TermOpenS {
			t.Errorf("a live write waited out the rebuild:\n%v", report)
		}
	},
	"one bad record in an outbox holds back no other": func(t *testing.T) {
		report := pass(t, drill.Options{Scenario: small(t, "", destroyed, replaced,
			`{"at_s": 55, "do": "phone_corrupted", "phones": "3", "mode": "truncate_tail", "amount": 1}`)})
		if report.Recovered < report.Written-1 || report.Unheard > 0 {
			t.Errorf("more than the one record is absent:\n%v", report)
		}
	},
	"a backlog of huge writes goes up in pieces": func(t *testing.T) {
		var lines []string
		for i := range 12 {
			lines = append(lines, dose(1, float64(10+i), fmt.Sprintf(`"body":{"scan":%q}`, strings.Repeat(fmt.Sprint(i, "ab"), 400_000))))
		}
		wantAll(t, pass(t, drill.Options{Scenario: small(t, "", destroyed, replaced), Events: eventsFile(t, lines...)}), "whole")
	},
	"a link that is cut at every step gives no false state": func(t *testing.T) {
		timeline := []string{destroyed, replaced}
		for i := range 36 {
			cut := []string{"phone_offline", "drop_replies", "phone_power_cut"}[i%3]
			timeline = append(timeline, fmt.Sprintf(`{"at_s": %v, "do": %q, "phones": "%d", "for_s": 0.05}`, 60+float64(i)/10, cut, i%5))
		}
		report := pass(t, drill.Options{Scenario: small(t, `"channels": [{"mbit_s": 0.3, "rtt_ms": 40}],`, timeline...)})
		if report.State != "whole" || report.Recovered < report.Written {
			t.Errorf("want every write:\n%v", report)
		}
	},
	// A form that is submitted twice never leaves the phone twice, so internal/service/app tests that.
	"a dose that is sent twice is one, and two equal doses are two": func(t *testing.T) {
		const given = `"body":{"drug":"ketamine"}`
		events := eventsFile(t, dose(0, -0.5, given), dose(1, -0.3, given), dose(1, -0.2, given))
		report := pass(t, drill.Options{Events: events, Scenario: small(t, "", `{"at_s": -1, "do": "drop_replies", "phones": "0,1", "for_s": 1}`, destroyed, replaced)})
		if report.Recovered != 3 {
			t.Errorf("want 3 doses:\n%v", report)
		}
	},
	"a replacement that boots in 1970 works": func(t *testing.T) {
		start := fmt.Sprintf(`{"at_s": 60, "do": "server_starts", "server": "B", "clock_offset_s": %d}`, -time.Now().Unix())
		wantAll(t, pass(t, drill.Options{Scenario: small(t, "", destroyed, start)}), "whole")
	},
	"a phone that is a year ahead harms nobody": func(t *testing.T) {
		wantAll(t, pass(t, drill.Options{Scenario: small(t, `"retention": [{"max_age_h": 1}],`,
			`{"at_s": -200, "do": "phone_clock", "phones": "2", "offset_s": 31536000}`, destroyed, replaced)}), "whole")
	},
	"a phone that joins and is made a clone at the same instant is judged as a clone": func(t *testing.T) {
		pass(t, drill.Options{Scenario: small(t, "",
			`{"at_s": -100, "do": "phone_joins", "phones": "6"}`,
			`{"at_s": -100, "do": "phone_restored", "phones": "6", "copy_of": 1}`, destroyed, replaced)})
	},
	"a restored phone and its clone keep both branches, and go on writing": func(t *testing.T) {
		report := pass(t, drill.Options{Scenario: small(t, "",
			`{"at_s": -200, "do": "phone_backup", "phones": "1", "image": "old"}`,
			`{"at_s": -100, "do": "phone_restored", "phones": "1", "image": "old"}`,
			`{"at_s": -100, "do": "phone_restored", "phones": "2", "image": "old", "copy_of": 1}`, destroyed, replaced)})
		if report.Recovered < report.Written-2 || report.UnwrittenLines > 1 { // a write may be on a disk as it is replaced
			t.Errorf("a branch is absent, or a phone could not write:\n%v", report)
		}
	},
}

const (
	backedUp   = `{"at_s": -7200, "do": "server_backup", "server": "A", "image": "old"}`
	rolledBack = `{"at_s": 60, "do": "server_starts", "server": "B", "disk": "image:old"}`
)

// The drills mostly wait, so they all run at once, however few the cores.
func TestFieldFailures(t *testing.T) {
	t.Parallel()
	var drills sync.WaitGroup
	for name, test := range fieldFailures {
		drills.Go(func() { t.Run(name, test) })
	}
	drills.Wait()
}

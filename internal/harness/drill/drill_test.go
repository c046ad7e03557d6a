package drill_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/harness/drill"
	"lifeboat/internal/harness/drill/scenario"
)

var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "lifeboat-drill-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "lifeboat.exe")
	if out, err := exec.Command("go", "build", "-o", program, "lifeboat/cmd/lifeboat").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	m.Run()
}

// small is a site of six phones with some fields changed, and a timeline.
func small(t *testing.T, fields string, timeline ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{
		"events": 600, "history_hours": 6, "writes_per_s": 2, "lead_in_s": 2, "outage_real_s": 0, "watch_s": 0, "phones": {"count": 6, "wards": 2},
		"server": {"page_size": 256}, %s "timeline": [%s]}`, fields, strings.Join(timeline, ",")))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

const (
	destroyed = `{"at_s": 0, "do": "server_dies", "server": "A", "disk": "destroyed"}`
	replaced  = `{"at_s": 60, "do": "server_starts", "server": "B", "disk": "blank"}`
)

// pass runs a drill, which must keep every promise.
func pass(t *testing.T, options drill.Options) *drill.Report {
	t.Helper()
	var progress bytes.Buffer
	options.Program, options.Progress = program, &progress
	report, err := drill.Run(t.Context(), options)
	if err != nil || !report.OK() {
		t.Fatalf("%v\n%s%v", err, &progress, report)
	}
	return report
}

func wantAll(t *testing.T, r *drill.Report, state string) {
	t.Helper()
	if r.State != state || r.Written == 0 || r.Recovered != r.Written {
		t.Errorf("want %s, with every write:\n%v", state, r)
	}
}

func eventsFile(t *testing.T, lines ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "events.jsonl")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func dose(phone int, at float64, rest string) string {
	return fmt.Sprintf(`{"phone":%d,"t":%v,"type":"patient","key":"P-1","kind":"drug_dose",%s}`, phone, at, rest)
}

func readLines[T any](t *testing.T, path string) (all []T) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
		var one T
		if err := decoder.Decode(&one); err != nil {
			t.Fatal(err)
		}
		all = append(all, one)
	}
	return all
}

func TestEveryLineIsWrittenAndAccountedFor(t *testing.T) {
	t.Parallel()
	times, out := []float64{-9000, -1, 30, 60.5, 5000}, t.TempDir()
	lines := []string{""}
	for i, at := range times {
		lines = append(lines, dose(i, at, fmt.Sprintf(`"body":{"n":%d}`, i)))
	}
	report := pass(t, drill.Options{Scenario: small(t, `"run_s": 6000,`, destroyed, replaced), Events: eventsFile(t, lines...), Out: out})
	wantAll(t, report, "whole")

	type told struct {
		Line, Phone          int
		ID                   string
		Local, Stamped, Safe *float64
	}
	history, export := readLines[told](t, filepath.Join(out, "history.jsonl")), readLines[told](t, filepath.Join(out, "export.jsonl"))
	if len(history) != len(times) || len(export) != len(times) {
		t.Fatalf("%d lines of history and %d of export, want %d", len(history), len(export), len(times))
	}
	for i, w := range history {
		if w.Line != i+2 || w.Phone != i || w.Local == nil || w.Stamped == nil || *w.Local < times[i] || *w.Stamped < *w.Local {
			t.Errorf("write %d is recorded as %+v", i, w)
		}
	}
	if stamped := *history[2].Stamped; stamped < 60 {
		t.Errorf("a write in the outage was stamped at %v, with no server", stamped)
	}
	rebuild, before := report.Rebuilds[0], []int{3}
	if rebuild.StartedS >= times[3] { // a busy machine starts the server late, and the fourth write may then come first
		before = append(before, 4)
	}
	if rebuild.RebuildS == nil || !slices.Contains(before, rebuild.Events) || rebuild.FetchedBytes == 0 || rebuild.FetchedBytes >= rebuild.AirBytes {
		t.Errorf("the rebuild is %+v, want the %v writes from before it", rebuild, before)
	}
}

// withSleeper has one phone sleep until 490 s after the replacement starts, and another never come back.
func withSleeper(t *testing.T, fields string) *drill.Report {
	t.Helper()
	report := pass(t, drill.Options{Scenario: small(t, fields, destroyed, replaced,
		`{"at_s": 50, "do": "phone_asleep", "phones": "3", "for_s": 500}`,
		`{"at_s": 50, "do": "phone_offline", "phones": "2"}`)})
	if rebuild := report.Rebuilds[0]; rebuild.AwakePhones != 4 || *rebuild.RebuildS > 480 {
		t.Errorf("want a rebuild from 4 phones, which does not wait for the sleeper:\n%v", report)
	}
	if report.State != "caught-up" || report.Unheard != 1 || report.Recovered >= report.Written {
		t.Errorf("want the sleeper heard, and one phone unheard, with its writes:\n%v", report)
	}
	return report
}

func TestASleeperIsWaitedForButDoesNotCountInTheRebuild(t *testing.T) {
	t.Parallel()
	// Browsers cannot copy to each other, so the sleeper has the only copy of its writes.
	report := withSleeper(t, `"phones": {"native": "none"},`)
	if *report.Rebuilds[0].AllPhonesS < 480 {
		t.Errorf("want the sleeper's writes after 490 s:\n%v", report)
	}
}

func TestASleeperWhoseWritesAreCarriedDelaysNothing(t *testing.T) {
	t.Parallel()
	report := withSleeper(t, "")
	if *report.Rebuilds[0].AllPhonesS > 480 {
		t.Errorf("want the sleeper's writes from their holders, before it wakes:\n%v", report)
	}
}

func TestAKeptSiteIsPreparedOnce(t *testing.T) {
	t.Parallel()
	site := t.TempDir()
	var ids [2]string
	for i := range ids {
		out := t.TempDir()
		wantAll(t, pass(t, drill.Options{Scenario: small(t, "", destroyed, replaced), Site: site, Out: out}), "whole")
		ids[i] = readLines[struct{ ID string }](t, filepath.Join(out, "history.jsonl"))[0].ID
	}
	if ids[0] != ids[1] {
		t.Errorf("the first write was %s, and then %s", ids[0], ids[1])
	}
}

func TestABadLineIsRefusedBeforeAnythingStarts(t *testing.T) {
	t.Parallel()
	events := eventsFile(t, dose(0, -5, `"body":{}`), dose(0, -4, `"body":3`))
	if _, err := drill.Run(t.Context(), drill.Options{Program: "absent", Events: events}); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("got %v, want the line named", err)
	}
}

// A tripwire cancels a drill when its progress says something.
type tripwire struct {
	text   string
	cancel context.CancelFunc
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.cancel()
	}
	return len(line), nil
}

func TestAnInterruptedDrillLeavesNothing(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	for _, moment := range []string{"the last sync", "starting server", "server A:"} {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := drill.Run(ctx, drill.Options{Program: program, Scenario: small(t, "", destroyed, replaced), Progress: tripwire{moment, cancel}})
		if left, _ := os.ReadDir(temp); err == nil || len(left) > 0 {
			t.Errorf("stopped at %q, it returned %v and left %v", moment, err, left)
		}
		cancel()
	}
}

func TestStaffComeAndGoInTheHistory(t *testing.T) {
	t.Parallel()
	var timeline []string
	for n := range 6 {
		at := (2*n - 13) * 86400
		timeline = append(timeline, fmt.Sprintf(`{"at_s": %d, "do": "phone_lost", "phones": "%d"}`, at, n),
			fmt.Sprintf(`{"at_s": %d, "do": "phone_joins", "phones": "%d"}`, at, n+6))
	}
	s := small(t, "", append(timeline, destroyed, replaced)...)
	s.Phones.Count = 12
	s.HistoryHours = 15 * 24
	s.Events = 3000
	r := pass(t, drill.Options{Scenario: s})
	if wantAll(t, r, "caught-up"); r.Unheard != 6 || r.UnwrittenLines != 0 || r.PhonesCounted != 6 {
		t.Errorf("the six founders should be unheard, and their successors counted:\n%v", r)
	}
}

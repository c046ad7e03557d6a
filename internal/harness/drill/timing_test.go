package drill_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/harness/drill"
)

const tents = `"channels": [{"mbit_s": 20, "rtt_ms": 5, "slow_phones": [{"phones": "5", "mbit_s": 2}], "wifi": {
	"access_us": 70, "slow_access_us": 700, "collisions": 0.07, "header_bytes": 90, "aggregate_ms": 4, "doze_after_ms": 200, "dtim_ms": 102}}],`

func TestARebuildOverWifiReportsEveryFigure(t *testing.T) {
	t.Parallel()
	report := pass(t, drill.Options{Scenario: small(t, tents+`"writes_per_s": 20,`, destroyed, replaced)})
	wantAll(t, report, "whole")
	r := report.Rebuilds[0]
	if r.SettledS == nil || r.ChartsInUseS == nil || *r.SettledS < *r.RebuildS || r.SkippedS != 0 {
		t.Fatalf("a time is absent, or was skipped:\n%v", report)
	}
	if r.AllSamples == 0 || r.AllSafeP99Ms < r.AllStampedP99Ms || r.Air.UpLarge.Turns == 0 || r.Air.DownSlow.AirtimeS == 0 {
		t.Errorf("writes or turns were not counted:\n%v", report)
	}
}

func TestASlowCardIsTimedWithNothingSkipped(t *testing.T) {
	t.Parallel()
	const mbS = 0.05
	s := small(t, "", destroyed, replaced)
	s.Server.DiskMBS = mbS
	s.Server.FsyncMs = 50
	report := pass(t, drill.Options{Scenario: s})
	r := report.Rebuilds[0]
	if least := float64(r.FetchedBytes) / 1e6 / mbS; r.SettledS == nil || *r.SettledS < least || r.SkippedS != 0 {
		t.Errorf("the card needs %.1f s for what was fetched alone:\n%v", least, report)
	}
}

func TestARouterThatComesBackWithTheServerLeavesNoPhoneUntimed(t *testing.T) {
	t.Parallel()
	report := pass(t, drill.Options{Scenario: small(t, "", destroyed, `{"at_s": 0, "do": "channel_down", "for_s": 60}`, replaced)})
	if r := report.Rebuilds[0]; r.AwakePhones != 6 || r.Events == 0 {
		t.Errorf("the rebuild was timed on %d phones and %d events:\n%v", r.AwakePhones, r.Events, report)
	}
}

func TestAnAppInAPocketNeverWakesByItself(t *testing.T) {
	t.Parallel()
	for background, wakes := range map[string]bool{"true": true, "false": false} {
		t.Run(background, func(t *testing.T) {
			t.Parallel()
			report := pass(t, drill.Options{Scenario: small(t, `"writes_per_s": 0, "sync": {"screen_on_share": 0, "background": `+background+`},`, destroyed, replaced)})
			if heard := report.Recovered > 0; heard != wakes {
				t.Errorf("phones were heard: %t\n%v", heard, report)
			}
		})
	}
}

func TestAppsThatAreOpenedInTurnRebuildTheSite(t *testing.T) {
	t.Parallel()
	wantAll(t, pass(t, drill.Options{Scenario: small(t, `"writes_per_s": 0.02, "sync": {"screen_on_share": 0.5, "background": false},`, destroyed, replaced)}), "whole")
}

func TestTheFirstServerKnowsThePhonesThatAreOffShift(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	pass(t, drill.Options{Out: out, Scenario: small(t, `"run_s": 1, "history_hours": 24, "local_hour_at_zero": 3, "shifts": [
		{"phones": "0-2", "start_hour": 7, "off_shift": "away"}, {"phones": "3-5", "start_hour": 19, "off_shift": "away"}],`)})
	var status struct{ Unheard []string }
	text, err := os.ReadFile(filepath.Join(out, "status.json"))
	if err := errors.Join(err, json.Unmarshal(text, &status)); err != nil || len(status.Unheard) > 0 {
		t.Errorf("it has not heard %v: %v", status.Unheard, err)
	}
}

package drill_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/harness/drill"
)

func TestASiteFromAnotherBuildIsUsedOnlyIfAskedFor(t *testing.T) {
	t.Parallel()
	sites := t.TempDir()
	run := func(anyBuild bool) (kept []string, noted bool) {
		report := pass(t, drill.Options{Scenario: small(t, `"run_s": 1, "lead_in_s": 0,`), Site: sites, AnyBuild: anyBuild})
		kept, _ = filepath.Glob(filepath.Join(sites, "*"))
		return kept, slices.ContainsFunc(report.Notes, func(note string) bool { return strings.Contains(note, "another build") })
	}
	kept, _ := run(false)
	if err := os.Rename(kept[0], kept[0][:strings.LastIndex(kept[0], "-")]+"-older"); err != nil {
		t.Fatal(err)
	}
	if kept, noted := run(true); len(kept) != 1 || !noted {
		t.Errorf("with any build: sites %v, noted %t", kept, noted)
	}
	if kept, noted := run(false); len(kept) != 2 || noted {
		t.Errorf("with this build alone: sites %v, noted %t", kept, noted)
	}
}

func TestLostPicturesAreNoFalseClaim(t *testing.T) {
	t.Parallel()
	s := small(t, `"phones": {"count": 20, "wards": 2}, "photos": {"per_day": 40, "kb": 100},`,
		destroyed, `{"at_s": 0, "do": "phone_lost", "phones": "0-17"}`, replaced)
	report := pass(t, drill.Options{Scenario: s})
	if report.PicturesLostForGood == 0 || report.MissingListed == 0 {
		t.Errorf("two phones of twenty were to be too few for the pictures:\n%v", report)
	}
}

func TestPhotosComeBackWithTheRest(t *testing.T) {
	t.Parallel()
	report := pass(t, drill.Options{Scenario: small(t, `"photos": {"per_day": 100, "kb": 100},`, destroyed, replaced)})
	wantAll(t, report, "whole")
	if fetched := report.Rebuilds[0].FetchedBytes; fetched < 1_000_000 {
		t.Errorf("six hours of photos came back in %d bytes", fetched)
	}
}

func TestADrillLeavesTheKeptSiteAsItWas(t *testing.T) {
	t.Parallel()
	sites := t.TempDir()
	type write struct {
		Line, Phone int
		T           float64
	}
	run := func() (written []write, files map[string]string) {
		harm := `{"at_s": 1, "do": "phone_corrupted", "phones": "1", "mode": "bit_flips", "amount": 0.001}`
		// Without run_s, writes would go on for as long as the rebuild happened to take.
		out := t.TempDir()
		pass(t, drill.Options{Scenario: small(t, `"run_s": 60,`, destroyed, harm, replaced), Site: sites, Out: out})
		afterHarm := func(w write) bool { return w.Phone == 1 && w.T >= 1 } // the phone misses those that fall due while it restarts
		written = slices.DeleteFunc(readLines[write](t, filepath.Join(out, "history.jsonl")), afterHarm)
		paths, _ := filepath.Glob(filepath.Join(sites, "*", "phones", "*", "*", "*"))
		files = map[string]string{}
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			files[path] = string(data)
		}
		return written, files
	}
	written, before := run()
	again, after := run()
	if len(before) == 0 || !maps.Equal(before, after) || len(written) == 0 || !slices.Equal(again, written) {
		t.Errorf("%d files, of which some changed: %t; %d writes, and then %d", len(before), !maps.Equal(before, after), len(written), len(again))
	}
}

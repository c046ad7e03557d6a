package drill_test

import (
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

func TestPhotosComeBackWithTheRest(t *testing.T) {
	t.Parallel()
	report := pass(t, drill.Options{Scenario: small(t, `"photos": {"per_day": 100, "kb": 100},`, destroyed, replaced)})
	wantAll(t, report, "whole")
	if fetched := report.Rebuilds[0].FetchedBytes; fetched < 1_000_000 {
		t.Errorf("six hours of photos came back in %d bytes", fetched)
	}
}

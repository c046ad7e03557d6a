package drill_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/harness/drill"
	"lifeboat/internal/storage/store/storetest"
)

// buildWithFault builds the program with one piece of one source file replaced.
func buildWithFault(t *testing.T, file, right, wrong string) string {
	t.Helper()
	dir := t.TempDir()
	path, err := filepath.Abs(file)
	storetest.Must(t, err)
	source, err := os.ReadFile(path)
	storetest.Must(t, err)
	if strings.Count(string(source), right) != 1 {
		t.Fatalf("%s does not have %q exactly once", file, right)
	}
	faulty, overlay, built := filepath.Join(dir, "faulty.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "lifeboat.exe")
	storetest.Must(t, os.WriteFile(faulty, []byte(strings.Replace(string(source), right, wrong, 1)), 0o600))
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": {path: faulty}})
	storetest.Must(t, err)
	storetest.Must(t, os.WriteFile(overlay, replacements, 0o600))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", built, "lifeboat/cmd/lifeboat").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return built
}

// The blank server works out one false standing as it starts, before the drill can ask it anything, and is right ever after.
func TestAFalseCaughtUpIsCaughtHoweverBriefItIs(t *testing.T) {
	t.Parallel()
	const watch = "s.watcher = watcher"
	faulty := buildWithFault(t, "../../core/server/standing.go", watch,
		watch+"; if len(s.history.Extent) == 0 { s.shown(Standing{State: CaughtUp}) }")
	report, err := drill.Run(t.Context(), drill.Options{Program: faulty, Scenario: small(t, "", destroyed, replaced)})
	storetest.Must(t, err)
	found := slices.ContainsFunc(report.Findings, func(finding string) bool { return strings.Contains(finding, "said caught-up with 0 events") })
	if report.OK() || !found {
		t.Errorf("the verdict is:\n%v", report)
	}
}

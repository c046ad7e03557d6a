package sim_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
)

var (
	mutantSeeds = flag.Int("mutants", 0, "turn each rule off, and play up to this many schedules to see it caught")
	updateSeeds = flag.Bool("update-seeds", false, "store the seed that caught each mutant")
)

// seedsFile has, by each mutant's name, the seed that last caught it. That seed is tried first. Schedules drift as the
// protocol changes, so a seed that no longer catches its mutant costs a search, and is no failure.
const seedsFile = "testdata/mutant-seeds.json"

// Without -mutants this only checks that each edit still fits the source.
func TestTurningOffARuleIsCaught(t *testing.T) {
	stored := readSeeds(t)
	var mu sync.Mutex
	found := map[string]uint64{}
	if *updateSeeds {
		t.Cleanup(func() { writeSeeds(t, stored, found) })
	}
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			overlay := overlayOf(t, mutant.edits)
			if *mutantSeeds == 0 {
				return
			}
			t.Parallel()
			seed := catch(t, buildSoak(t, overlay), mutant.breaks, stored[mutant.name])
			mu.Lock()
			defer mu.Unlock()
			found[mutant.name] = seed
		})
	}
}

// catch returns a seed with which a build of the soak breaks the promise.
func catch(t *testing.T, soak string, promise error, likely uint64) uint64 {
	t.Helper()
	broken := "s: " + promise.Error() + ":"
	failure := regexp.MustCompile(`seed (\d+): .*` + broken + `.*`)
	var out []byte
	for _, seeds := range []struct{ first, count uint64 }{{max(likely, 1), 1}, {1, uint64(*mutantSeeds)}} {
		search := exec.Command(soak, "-first", fmt.Sprint(seeds.first), "-n", fmt.Sprint(seeds.count), "-until", broken)
		// Many mutants are searched at once, and each would otherwise take every core.
		search.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(6, runtime.GOMAXPROCS(0))))
		// The soak exits with an error when it catches the mutant, so its output is what tells.
		out, _ = search.CombinedOutput()
		if caught := failure.FindSubmatch(out); caught != nil {
			t.Logf("%.200s", caught[0])
			seed, _ := strconv.ParseUint(string(caught[1]), 10, 64)
			return seed
		}
	}
	t.Fatalf("not caught:\n%.2000s", out)
	return 0
}

func buildSoak(t *testing.T, overlay string) string {
	t.Helper()
	soak := filepath.Join(t.TempDir(), "soak")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", soak, "./soak").CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%.2000s", err, out)
	}
	return soak
}

func readSeeds(t *testing.T) map[string]uint64 {
	t.Helper()
	text, err := os.ReadFile(seedsFile)
	if err != nil {
		t.Fatal(err)
	}
	var seeds map[string]uint64
	if err := json.Unmarshal(text, &seeds); err != nil {
		t.Fatal(err)
	}
	return seeds
}

// writeSeeds keeps the stored seed of a mutant that was not run.
func writeSeeds(t *testing.T, stored, found map[string]uint64) {
	t.Helper()
	seeds := map[string]uint64{}
	for _, mutant := range mutants {
		if seed := cmp.Or(found[mutant.name], stored[mutant.name]); seed != 0 {
			seeds[mutant.name] = seed
		}
	}
	text, err := json.MarshalIndent(seeds, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	save(t, ".", seedsFile, append(text, '\n'))
}

// overlayOf writes the edited files, and returns the path of the list that has the Go tool build with them.
func overlayOf(t *testing.T, edits []edit) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		original := filepath.Join("..", "..", e.file)
		from := original
		if edited, ok := replace[original]; ok {
			from = edited
		}
		source, err := os.ReadFile(from)
		if err != nil || strings.Count(string(source), e.old) != 1 {
			t.Fatalf("%s must have %q exactly once (%v)", e.file, e.old, err)
		}
		replace[original] = save(t, dir, fmt.Sprint(i, ".go"), []byte(strings.Replace(string(source), e.old, e.new, 1)))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return save(t, dir, "overlay.json", list)
}

func save(t *testing.T, dir, name string, data []byte) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

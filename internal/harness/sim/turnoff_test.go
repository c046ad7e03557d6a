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

// A mutant that no drawn schedule up to this seed catches is rare, and after a drift a search might miss it altogether. So
// its shortened story is stored too. That is played with storySeeds seeds before any search.
const (
	rareFrom   = 300
	storySeeds = 300
)

var notWord = regexp.MustCompile(`\W+`)

func storyFile(mutant string) string {
	return filepath.Join("testdata", "mutants", notWord.ReplaceAllString(mutant, "-")+".txt")
}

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
			soak := buildSoak(t, overlay)
			if seed, _ := search(t, soak, mutant.breaks, "-story", storyFile(mutant.name), "-n", fmt.Sprint(storySeeds)); seed != 0 {
				return
			}
			seed := catch(t, soak, mutant.breaks, stored[mutant.name])
			if *updateSeeds && seed > rareFrom {
				story, _ := exec.Command(soak, "-shrink", fmt.Sprint(seed)).Output() // it exits with the story's failure
				save(t, ".", storyFile(mutant.name), story)
			}
			mu.Lock()
			defer mu.Unlock()
			found[mutant.name] = seed
		})
	}
}

// catch returns a seed with which a build of the soak breaks the promise.
func catch(t *testing.T, soak string, promise error, likely uint64) uint64 {
	t.Helper()
	seed, out := search(t, soak, promise, "-first", fmt.Sprint(max(likely, 1)), "-n", "1")
	if seed == 0 {
		seed, out = search(t, soak, promise, "-n", fmt.Sprint(*mutantSeeds))
	}
	if seed == 0 {
		t.Fatalf("not caught:\n%.2000s", out)
	}
	return seed
}

// search runs a build of the soak until it breaks the promise. It returns the seed that did so, or zero, and the output.
func search(t *testing.T, soak string, promise error, args ...string) (seed uint64, out []byte) {
	t.Helper()
	broken := "s: " + promise.Error() + ":"
	command := exec.Command(soak, append(args, "-until", broken)...)
	// Many mutants are searched at once, and each would otherwise take every core.
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(6, runtime.GOMAXPROCS(0))))
	// The soak exits with an error when it catches the mutant, so its output is what tells.
	out, _ = command.CombinedOutput()
	if caught := regexp.MustCompile(`seed (\d+): .*` + broken + `.*`).FindSubmatch(out); caught != nil {
		t.Logf("%s: %.200s", args[0], caught[0])
		seed, _ = strconv.ParseUint(string(caught[1]), 10, 64)
	}
	return seed, out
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

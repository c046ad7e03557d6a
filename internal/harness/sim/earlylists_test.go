package sim_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
	"lifeboat/internal/harness/sim/check"
)

// earlyListStory is the story in which the mutants of early lists are caught.
const earlyListStory = "testdata/lists-come-early.txt"

var earlyMutants = []storyMutant{
	{"an early list forgets the snapshot's names", "lists-come-early", check.ErrHidden.Error(), []edit{
		{"core/server/reading/lists/early.go", "inMemory{}, inOrder(t.named))", "inMemory{}, nil)"},
	}},
	{"a snapshot leaves out the doses", "lists-come-early", check.ErrHidden.Error(), []edit{{"format/directory/take.go", "needed := marks[i] ||", "needed := marks[i] && false ||"}}},
	{"a chart that is not in the snapshot is ready", "lists-come-early", check.ErrHidden.Error(), []edit{
		{"format/directory/take.go", "if err != nil || c.disordered ||", "if err != nil || len(c.entries)%2 == 0 || c.disordered ||"},
		{"core/server/reading/charts/care.go", "verdict.Depth = lent.Depth", "verdict.Depth = census.ForCare"},
	}},
}

func TestTurningOffARuleOfEarlyListsIsCaught(t *testing.T) { catchByStories(t, earlyMutants) }

func TestListsComeEarlyAndAreJudged(t *testing.T) {
	t.Parallel()
	story, err := os.ReadFile(earlyListStory)
	if err != nil {
		t.Fatal(err)
	}
	w, err := sim.Play(string(story), nil)
	if err != nil {
		t.Fatal(err)
	}
	if served := w.Served(); served.Lists == 0 || served.Answers == 0 {
		t.Errorf("no list or no chart came early, so nothing was checked: %+v", served)
	}
}

func TestEarlyListsAmongDrawnFaults(t *testing.T) {
	story, err := os.ReadFile(earlyListStory)
	if err != nil {
		t.Fatal(err)
	}
	_, rebuild, _ := strings.Cut(string(story), "\napp_opens all\n")
	rebuild, _, _ = strings.Cut(rebuild, "\nexpect ")
	for seed := range *longSeeds / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawn := afterALongPast(seed)
			const pastEnds = "sync all\nwait 2s\n"
			past := strings.SplitAfterN(drawn, pastEnds, 5)
			story := strings.Join(past[:4], "") + "app_opens all\n" + rebuild + "\n" + past[4]
			w, err := sim.Play(story, nil)
			if err != nil {
				t.Fatalf("%v\n%s", err, story)
			}
			t.Logf("%+v", w.Served())
		})
	}
}

package plan

import (
	"math/rand/v2"
	"slices"

	"lifeboat/internal/harness/drill/scenario"
)

// mishaps are the steps that one machine can carry out alone, at a time that it works out for itself.
var mishaps = []scenario.Action{
	scenario.DropReplies, scenario.PhoneOffline, scenario.PhoneBlackholed, scenario.ChannelDown, scenario.ChannelDegraded,
	scenario.PhoneRoams, scenario.PhoneAsleep, scenario.PhonePowerCut, scenario.PhoneLost, scenario.PhoneClock,
}

// drawnWritesPerS is about Ridgeback's rate for each phone, at half its peak, on a site of 50.
const drawnWritesPerS = 8

// draw takes the first of the drill's drawn schedules that a fleet can play.
func draw(seed uint64) *scenario.Scenario {
	for seeds := rand.New(rand.NewPCG(seed, 0)); ; {
		if s := scenario.Draw(seeds.Uint64()); playable(s.Timeline) {
			s.Custody = true // without custody, judging needs every phone's holdings
			s.WritesPerS = drawnWritesPerS
			return s
		}
	}
}

// playable reports whether the first server is destroyed at 0, and the others follow one at a time.
func playable(timeline []scenario.Step) bool {
	running := true
	deaths := 0
	for _, step := range timeline {
		switch {
		case step.Do == scenario.ServerDies && running && (deaths > 0 || step.AtS == 0 && step.Disk == "destroyed"):
			running = false
			deaths++
		case step.Do == scenario.ServerStarts && !running && (step.Disk == "blank" || step.Disk == "own"):
			running = true
		case !slices.Contains(mishaps, step.Do):
			return false
		}
	}
	return running && deaths > 0
}

package drill

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"lifeboat/internal/harness/drill/scenario"
)

// How much real time, in seconds, surrounds a step. All other time may be skipped.
const (
	// leadS puts ordinary traffic in flight for a fault to hit, and phones in their redial loop for a server to meet.
	leadS = 2
	// dwellS lets a step take effect.
	dwellS = 2
	// silenceS outlasts the timeouts by which a phone finds that its link is dead.
	silenceS = 7
	// takeoverS outlasts those by which phones and servers change their leader.
	takeoverS = 13
)

// A cue is something to do at a time, after a stretch of real time.
type cue struct {
	at, lead float64
	step     *scenario.Step // for a step's beginning
	do       func() error   // for anything else
}

type agenda []cue

func (a *agenda) add(c cue) {
	*a = append(*a, c)
	slices.SortStableFunc(*a, func(x, y cue) int { return cmp.Compare(x.at, y.at) })
}

// addEnd adds the end of a step. That comes before a server's start at the same time: a rebuild is timed on the phones that are
// in reach at its start, and with the router still down there would be none.
func (a *agenda) addEnd(end cue) {
	i := slices.IndexFunc(*a, func(c cue) bool {
		return c.at > end.at || c.at == end.at && c.step != nil && c.step.Do == scenario.ServerStarts
	})
	if i < 0 {
		i = len(*a)
	}
	*a = slices.Insert(*a, i, end)
}

// skipLimit is the latest time to which the clock may skip.
func (a agenda) skipLimit(end float64) float64 {
	for _, c := range a {
		end = min(end, c.at-c.lead)
	}
	return end
}

// liveFrom is where the fast-forwarded history ends. The sync period that follows puts each phone on its own beat.
func liveFrom(s *scenario.Scenario) float64 {
	first := s.RunS
	if i := slices.IndexFunc(s.Timeline, func(step scenario.Step) bool { return !fitsHistory(step) }); i >= 0 {
		first = min(first, s.Timeline[i].AtS)
	}
	return min(first-leadS, firstFault(s)-s.LeadInS) - s.Sync.PeriodS
}

// hubTimingS is the real time that the first server gets to tell slow phones from fast ones, for its list of hubs.
func hubTimingS(s *scenario.Scenario) float64 {
	const eachS, mostS = 0.25, 8
	if !slices.ContainsFunc(s.Channels, func(c scenario.Channel) bool { return len(c.SlowPhones) > 0 || c.MbitS != s.Channels[0].MbitS }) {
		return 0
	}
	return min(eachS*float64(s.Phones.Count), mostS)
}

// fitsHistory reports whether a step can be carried out while time is fast-forwarded.
func fitsHistory(step scenario.Step) bool {
	return step.Do == scenario.ServerBackup || step.Do == scenario.PhoneBackup || step.IsTurnover()
}

// splitTimeline parts the steps that fall in the history from those that real servers see.
func splitTimeline(s *scenario.Scenario) (past, live []scenario.Step) {
	n := 0
	for from := liveFrom(s); n < len(s.Timeline) && s.Timeline[n].AtS < from; {
		n++
	}
	return s.Timeline[:n], s.Timeline[n:]
}

// firstFault is when the ordinary day ends.
func firstFault(s *scenario.Scenario) float64 {
	ordinary := []scenario.Action{scenario.ChartReads, scenario.ServerBackup, scenario.PhoneBackup, scenario.PhoneJoins}
	for _, step := range s.Timeline {
		if !slices.Contains(ordinary, step.Do) && !step.IsTurnover() {
			return min(step.AtS, s.RunS)
		}
	}
	return s.RunS
}

// dwell is how long to stay in real time after a step begins or ends, with so many servers running.
func dwell(action scenario.Action, servers int) float64 {
	switch {
	case servers == 0:
		return dwellS / 4.0
	case action == scenario.ServerDies, action == scenario.PhoneFrozen,
		servers > 1 && slices.Contains([]scenario.Action{scenario.ServerStarts, scenario.Partition, scenario.PhoneChangesSide}, action):
		return takeoverS
	case slices.Contains([]scenario.Action{
		scenario.DropReplies, scenario.PhoneBlackholed, scenario.PhoneFades, scenario.ChannelDown, scenario.ChannelDegraded,
		scenario.Partition, scenario.ServerDiskFull, scenario.ChartReads,
	}, action):
		return silenceS
	}
	return dwellS
}

// describe puts a step on one line, as the scenario has it.
func describe(step scenario.Step) string {
	text, _ := json.Marshal(step) // plain data, so it cannot fail
	_, arguments, _ := strings.Cut(string(text), string(step.Do)+`"`)
	return string(step.Do) + strings.NewReplacer(`,"`, " ", `":`, "=", `"`, "").Replace(strings.TrimSuffix(arguments, "}"))
}

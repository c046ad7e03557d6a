package directory

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Every chart in use waits for the whole snapshot. Charts that nobody has closed can outnumber those that staff are
// working on, so the quiet ones get only a bounded part of it.
const (
	// Quiet charts may add one entry for each so many of the other charts' entries.
	activePerQuiet = 8
	// They may always add this many, which is enough for a hundred patients.
	leastQuiet = 4096
	// The other quiet charts, and those that are no longer in use, may have outlines of this many entries in all: some 2 MB.
	mostInOutlines = 1 << 17
)

// A candidate is a chart that could go in a snapshot.
type candidate struct {
	entity  event.Entity
	size    int            // how many entries the snapshot would have
	outline int            // and about how many, if it had only an outline
	entries Chart          // those, unless the chart is quiet: there may be too many such charts to hold
	last    event.Position // of its newest entry of any kind
	Carried
}

// withFewQuiet gives the charts that have been written on since a position, and as many of the others as there is room
// for. The most recently written come first. It reuses the slice.
func withFewQuiet(charts []candidate, since event.Position) []candidate {
	slices.SortStableFunc(charts, func(a, b candidate) int { return b.last.Compare(a.last) })
	var active, quiet int
	for i, chart := range charts {
		if !chart.last.Before(since) {
			active += chart.size
		} else if quiet += chart.size; quiet > max(active/activePerQuiet, leastQuiet) {
			return charts[:i]
		}
	}
	return charts
}

// withFewOutlines gives as many of some charts as there is room for the outlines of, the most recently written first.
func withFewOutlines(charts []candidate) []candidate {
	slices.SortStableFunc(charts, func(a, b candidate) int { return b.last.Compare(a.last) })
	entries := 0
	for i, chart := range charts {
		if entries += chart.outline; entries > mostInOutlines {
			return charts[:i]
		}
	}
	return charts
}

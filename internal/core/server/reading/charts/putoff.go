package charts

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// In a rebuild, apps are sent their ward's care, and its notes and vital signs wait for the history. Each chart that is opened
// would bring all of those since the outage began, and a busy ward opens several in a second. So it brings only the newest,
// as it does from a hub. The phone knows that it lacks the others, and that they are not care.

// newestInRebuild is as many as a hub keeps.
const newestInRebuild = 32

// abridgeEarly is abridge for an early or partial answer to a phone that has some of the chart, if only as posts.
func abridgeEarly(out *wire.Chart, chart Chart, keep []bool, ask wire.AskChart, care census.Care) {
	keep = slices.Clone(keep) // other answers share it
	var putOff []event.Entry
	lapsing := 0
	for i := range slices.Backward(chart.Entries) {
		e := &chart.Entries[i]
		if e.Body == nil || !care.Lapses(out.Entity, e.Kind) {
			continue
		}
		if lapsing++; lapsing > newestInRebuild && keep[i] && !ask.Have.Has(e, out.Entity) {
			keep[i], putOff = false, append(putOff, *e)
		}
	}
	abridge(out, chart, keep, ask)
	out.Tally.Held = out.Tally.Held.Minus(tallyOf(out.Entity, putOff).Held)
}

package charts

import (
	"slices"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// longChart is the weight from which a chart is thinned as it is read for a phone.
const longChart = 8 << 20

// A longAnswer is what must be remembered of a long chart that is not all in memory, to tell a phone what it has been
// sent and what it must ask for again.
type longAnswer struct {
	ask     wire.AskChart
	care    census.Care
	abridge event.Thinner
	kept    int
	all     census.Tally
	owed    event.Spans // the numbers of the entries that the phone lacks, and that do not lapse
}

// newLongAnswer is nil if care cannot abridge the chart.
func newLongAnswer(ask wire.AskChart, care census.Care) *longAnswer {
	if care == nil {
		return nil
	}
	abridge := care.Abridger(ask.Entity, ask.Recent)
	if abridge == nil {
		return nil
	}
	return &longAnswer{ask: ask, care: care, abridge: abridge}
}

// thin is an event.Thinner. It first drops what the phone has, so that one answer after another reaches further back.
// Essential entries stay, since what else is needed can depend on them.
func (a *longAnswer) thin(entries []event.Entry) []event.Entry {
	entity := a.ask.Entity
	fresh := slices.Clone(entries[a.kept:])
	a.all = a.all.With(tallyOf(entity, fresh))
	owed := slices.DeleteFunc(fresh, func(e event.Entry) bool { return a.care.Lapses(entity, e.Kind) || a.ask.Have.Has(&e, entity) })
	a.owed = a.owed.Union(tallyOf(entity, owed).Held)
	lacked := slices.DeleteFunc(entries[a.kept:], func(e event.Entry) bool { return !e.Essential && a.ask.Have.Has(&e, entity) })
	entries = a.abridge(entries[:a.kept+len(lacked)])
	a.kept = len(entries)
	return entries
}

// account corrects an answer that was made from the thinned chart, whose tally has only what was kept.
func (a *longAnswer) account(out *wire.Chart, chart Chart) {
	if chart.Unplaced && chart.Standing.State == report.Rebuilding {
		out.Tally = out.Tally.With(a.ask.Have) // entries were held back, and the rest may be among those that were dropped
		return
	}
	kept := tallyOf(out.Entity, chart.Entries)
	left := a.owed.Minus(kept.Held).Union(kept.Held.Minus(out.Tally.Held))
	out.Tally = out.Tally.With(a.all)
	out.Tally.Held = out.Tally.Held.Minus(left) // so the phone asks again
	out.MayLack = out.MayLack || len(left) > 0
}

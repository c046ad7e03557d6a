package sim

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// recent is how far back a chart in use needs every record. It is short, so that a story's charts are served early.
const recent = time.Second

// care takes two patients in three to be in use, and cuts down no chart for a phone.
type care struct{ spellings int }

func (care) NewJudge() census.Judge                   { return care{} }
func (care) Essential(kind string) bool               { return kind == essentialKind }
func (care) Edition() int                             { return 1 }
func (care) Routine(string) bool                      { return true }
func (care) Attachment(string) bool                   { return false }
func (care) Amends(*event.Event) bool                 { return false }
func (care) Refers(string, []byte) []event.ID         { return nil }
func (care) Posted(event.Entity) bool                 { return true }
func (care) Lapses(event.Entity, string) bool         { return false }
func (care) Abridger(event.Entity, int) event.Thinner { return nil }

func (care) Bearing(entity event.Entity, _ *event.Entry) census.Bearing {
	return census.Bearing{Listed: inUse(entity), Anywhere: true}
}

func (care) DayBegan(_ string, at int64) int64 { return at - int64(10*recent/time.Second) }

func inUse(entity event.Entity) bool { return entity.Key[len(entity.Key)-1]%3 != 2 }

func (care) Use(entity event.Entity, _ census.History) (use census.Use, err error) {
	if inUse(entity) {
		use.Charts = []event.Entity{entity}
	}
	return use, nil
}

func (care) Keep(_ event.Entity, history []event.Entry, _ int) []bool {
	return slices.Repeat([]bool{true}, len(history))
}

// Carry takes every other short note to be a dose.
func (care) Carry(_ event.Entity, history []event.Entry, inUse bool) (carry []bool) {
	for i := range history {
		carry = append(carry, inUse && careNeeds(&history[i].Event))
	}
	return carry
}

func careNeeds(e *event.Event) bool {
	const longestDose = 1000
	return e.Kind == essentialKind || e.Kind != check.PictureKind && e.ID.Counter%2 == 0 && len(e.Body) <= longestDose
}

var judgedCare = check.Care{InUse: inUse, Needs: careNeeds}

// checkEarly opens a chart as the API does. One that is served early must be in order, and have every essential event
// and every one stamped since its stated time, of all that a complete chart would owe.
func (l *leader) checkEarly(patient event.Entity) error {
	charts, err := l.chartsOf(patient, func(e event.Entity) func() (server.Chart, error) { return l.committed().EarlyChart(e, nil) })
	if err != nil {
		return unlessStale(err)
	}
	w := l.world
	early := slices.IndexFunc(charts, func(c server.Chart) bool { return c.Early != nil })
	if early < 0 || slices.ContainsFunc(charts, func(c server.Chart) bool { return c.Early == nil && c.Standing.Unsettled() }) {
		for _, spelling := range w.spellingsOf(patient) {
			l.core.Hurry(spelling, w.writes%2 == 0)
		}
		return nil
	}
	w.served.Early++
	w.served.FromSnapshot += min(charts[early].Early.FromSnapshot, 1)
	var since time.Time
	var held []event.Entry
	for _, chart := range charts {
		if err := w.record.InOrder(chart.Entries, l.doubt(chart.Standing)); err != nil || mayLackWrittenOff(chart) {
			return err
		}
		if chart.Early != nil && chart.Early.Since.After(since) {
			since = chart.Early.Since
		}
		held = append(held, slices.DeleteFunc(chart.Entries, func(e event.Entry) bool { return e.Body == nil })...)
	}
	claim := l.claim(charts[early].Standing)
	claim.Excused = func(kind string, stamped int64) bool {
		return kind != essentialKind && !since.IsZero() && stamped < since.Unix()
	}
	if err := w.includesPatient(held, claim, patient); err != nil {
		return fmt.Errorf("%w: %s serves the chart of %s early: %w", check.ErrHidden, l.machine.name, patient.Key, err)
	}
	return nil
}

func mayLackWrittenOff(chart server.Chart) bool {
	if chart.Early != nil {
		return chart.Early.WrittenOff
	}
	return chart.MayLack || chart.Standing.Missing > 0
}

// Served counts the charts that were found served early, and those of them that rested on a snapshot. It also counts the
// early lists that were not partial, and the early answers that phones were sent.
type Served struct{ Early, FromSnapshot, Lists, Answers int }

// Served is what the checks have met.
func (w *World) Served() Served { return w.served }

package clinic

import (
	"reflect"
	"slices"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// Amends reports whether an event can take earlier records off a chart.
func Amends(e *event.Event) bool {
	kind := record.KindOf(e.Kind)
	return kind == record.KindCorrection || kind == record.KindSplit || kind == record.KindDose && record.Draft(kind, e.Body).NotDone()
}

// Amends implements census.Care.
func (Care) Amends(e *event.Event) bool { return Amends(e) }

// Keep implements census.Care. A ward's own chart loses only old observations, so that it folds to the same state as
// the whole one. Another ward's loses them all, and the drugs that are finished with.
func (Care) Keep(entity event.Entity, history []event.Entry, recent int) []bool {
	keep := make([]bool, len(history))
	if entity.Type == record.PictureType && recent == 0 { // so an app can learn from the tally whether a picture has come, without being sent it
		return keep
	}
	observations := 0
	for i := range slices.Backward(history) {
		e := &history[i]
		if record.Observation(e.Kind) {
			observations++
		}
		keep[i] = !record.Observation(e.Kind) || observations <= recent
	}
	keepEvidence(history, keep)
	if record.TypeOf(entity) != record.PatientType {
		return slices.Repeat([]bool{true}, len(history))
	}
	keepReturns(entity, history, keep)
	stays.KeepWitnesses(history, keep, recent > 0)
	switch {
	case recent == 0:
		return withoutFinishedDrugs(entity, history, keep)
	case observations > recent:
		keepLatestSignsInAnyZone(entity, history, keep)
		keepWeights(history, keep)
		abridge.KeepAfterTies(history, keep)
	}
	return keep
}

// keepEvidence marks the entries that are needed whatever their kind: a chart's first, those with no stamp, and those that
// show another's clock to be wrong.
func keepEvidence(history []event.Entry, keep []bool) {
	var first record.Openers
	for i := range history {
		keep[i] = first.Has(i, &history[i]) || keep[i] || history[i].Position.Seq == 0
	}
	record.KeepClockWitnesses(history, keep)
}

// keepReturns marks the records that begin a stay or are under To sort, even if they are only vital signs. It also marks
// those that phones passed to each other with no server, whose edges show what came before a discharge.
func keepReturns(entity event.Entity, history []event.Entry, keep []bool) {
	if !slices.ContainsFunc(history, isDischarge) {
		return
	}
	p, _ := siteOf(entity, history).Find(entity.Key) // reading cannot fail
	needed := map[event.ID]bool{}
	for _, stay := range p.Stays {
		needed[stay.ID] = true
	}
	for _, item := range p.ToSort {
		for _, id := range item.Records {
			needed[id] = true
		}
	}
	for i := range history {
		keep[i] = keep[i] || needed[history[i].ID] || history[i].Fields.WrittenWhile(event.InTouch)
	}
}

func isDischarge(e event.Entry) bool { return record.KindOf(e.Kind) == record.KindDischarge }

// Lapses implements census.Care.
func (Care) Lapses(entity event.Entity, kind string) bool {
	return record.TypeOf(entity) == record.PatientType && record.Observation(kind)
}

// Posted implements census.Care. Every ward needs the blood, so apps follow its posts only at a hub.
func (Care) Posted(entity event.Entity) bool { return record.TypeOf(entity) == record.PatientType }

// Abridger implements census.Care.
func (Care) Abridger(entity event.Entity, recent int) event.Thinner {
	const attachments = 1024 // at least so many in each answer, which is followed by more
	return abridge.Thinner(entity, max(recent, attachments))
}

// alone folds one chain as if no other existed.
func alone(entity event.Entity, history []event.Entry) *Patient {
	p, _ := siteOf(entity, history).Patient(entity.Key) // reading cannot fail
	return p
}

// siteOf has one patient's chain, and no other.
func siteOf(entity event.Entity, history []event.Entry) Site {
	return Site{Read: func(other event.Entity) ([]event.Entry, error) {
		if other.Key != entity.Key || record.TypeOf(other) != record.PatientType {
			return nil, nil
		}
		return history, nil
	}}
}

// datedByDay reports whether an entry's time of care is a date alone. Its order among the others then depends on the
// site's zone, which Keep does not know.
func datedByDay(e event.Entry) bool { return record.NewRecord(&e).DatedByDay() }

// keepLatestSignsInAnyZone also marks the latest of the readings that have a date alone, and the latest of the rest.
func keepLatestSignsInAnyZone(entity event.Entity, history []event.Entry, keep []bool) {
	keepLatestSigns(entity, history, keep, func(event.Entry) bool { return true })
	if slices.ContainsFunc(history, func(e event.Entry) bool { return record.KindOf(e.Kind) == record.KindVitals && datedByDay(e) }) {
		keepLatestSigns(entity, history, keep, datedByDay)
		keepLatestSigns(entity, history, keep, func(e event.Entry) bool { return !datedByDay(e) })
	}
}

// keepLatestSigns marks those of some readings that the chart shows or doubts, however old. It also marks those that it would show if they
// were struck.
func keepLatestSigns(entity event.Entity, history []event.Entry, keep []bool, among func(event.Entry) bool) {
	shown := map[event.ID]bool{}
	others := slices.DeleteFunc(slices.Clone(history), func(e event.Entry) bool {
		return record.KindOf(e.Kind) != record.KindCorrection && (record.KindOf(e.Kind) != record.KindVitals || !among(e))
	})
	for range 2 {
		p := alone(entity, others)
		for _, sign := range p.Signs {
			shown[sign.Record] = true
		}
		if p.Vitals != nil {
			shown[p.Vitals.ID] = true
		}
		for _, alert := range p.Alerts {
			for _, id := range alert.Events {
				shown[id] = true
			}
		}
		others = slices.DeleteFunc(others, func(e event.Entry) bool { return shown[e.ID] })
	}
	for i := range history {
		keep[i] = keep[i] || shown[history[i].ID]
	}
}

// withoutFinishedDrugs unmarks the orders that are closed, and the doses that others of their order and their drug have
// followed. It gives the marks as they were if the open orders would then read differently, or whether the patient may be back.
func withoutFinishedDrugs(entity event.Entity, history []event.Entry, keep []bool) []bool {
	if slices.ContainsFunc(history, abridge.Ties) {
		return keep // its orders may have their doses in another chain
	}
	if slices.ContainsFunc(history, func(e event.Entry) bool { return !record.Observation(e.Kind) && datedByDay(e) }) {
		return keep // which dose is the last, and which order or stay it is of, may depend on the zone
	}
	whole := alone(entity, history)
	finished := finishedDrugs(whole)
	thinned := make([]bool, len(history))
	keepEvidence(history, thinned)
	var kept []event.Entry
	for i := range history {
		thinned[i] = thinned[i] || keep[i] && !finished[history[i].ID]
		if thinned[i] {
			kept = append(kept, history[i])
		}
	}
	if left := alone(entity, kept); !reflect.DeepEqual(openOrders(left), openOrders(whole)) || !slices.Equal(left.Stays, whole.Stays) || !reflect.DeepEqual(left.ToSort, whole.ToSort) {
		return keep
	}
	return thinned
}

// openOrders has those that lapsed too, since another chain or a correction may open them.
func openOrders(p *Patient) []drugs.Order {
	return slices.DeleteFunc(slices.Clone(p.Orders), func(o drugs.Order) bool { return !o.Open() && !o.Lapsed })
}

func finishedDrugs(p *Patient) map[event.ID]bool {
	finished := map[event.ID]bool{}
	for _, o := range p.Orders {
		finished[o.ID] = !o.Open() && !o.Lapsed // correcting a discharge opens those again
	}
	for _, d := range p.Doses {
		if d.Drug == "" { // only its order says which drug was given
			finished[d.Order] = false
		}
	}
	for _, r := range record.History(p.Timeline).Of(record.KindOrder) {
		if finished[r.Ref("stop")] {
			finished[r.ID] = true
		}
	}
	type course struct {
		order event.ID
		drug  string
		given bool
		state string // a FHIR report that halts an infusion need not be the last by its time
	}
	states := map[event.ID]string{}
	for _, r := range record.History(p.Timeline).Of(record.KindDose) {
		states[r.ID] = r.Unfinished()
	}
	last := map[course]drugs.Dose{}
	for _, d := range p.Doses {
		finished[d.ID] = true
		c := course{order: d.Order, drug: d.Drug, given: d.Given, state: states[d.ID]}
		if finished[d.Order] {
			c.order = event.ID{}
		}
		if old, ok := last[c]; !ok || d.At >= old.At {
			last[c] = d
		}
	}
	for _, d := range last {
		finished[d.ID] = false
	}
	for _, answer := range finding.AnswersIn(record.History(p.Timeline).Of(record.KindDose)...) {
		if answer.Cause != "" && !finished[drugs.OrderOf(answer.Record)] { // it covers the order's later doses
			finished[answer.Record.ID] = false
		}
	}
	for _, o := range openOrders(p) {
		if o.Withheld != nil {
			finished[o.Withheld.ID] = false
		}
	}
	for _, versions := range record.History(p.Timeline).DoseVersions() { // an earlier one would count without the last
		for _, r := range versions {
			finished[r.ID] = finished[versions.Last().ID]
		}
	}
	return finished
}

package export

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// orders is what became of each drug order, by its id.
type orders map[event.ID]course

// A course is the records that may end an order. Whether they stand is known only at the end of the history.
type course struct {
	known, repeats bool
	stops, doses   []event.ID // doses are kept only of an order for once
}

func isOrder(r *clinic.Record) bool {
	return r.Kind == clinic.KindOrder && r.Field("stop") == "" && r.Key(clinic.PatientType) != ""
}

func (all orders) add(r *clinic.Record) {
	switch {
	case isOrder(r):
		c := all[r.ID]
		c.known, c.repeats = true, r.Order().EveryH > 0
		all[r.ID] = c
	case r.Kind == clinic.KindOrder:
		c := all[r.Ref("stop")]
		c.stops = append(c.stops, r.ID)
		all[r.Ref("stop")] = c
	case r.Kind == clinic.KindDose:
		if c := all[r.Ref("order")]; c.known && !c.repeats && r.Given() {
			c.doses = append(c.doses, r.ID)
			all[r.Ref("order")] = c
		}
	}
}

// status is a MedicationRequest's. One that is left active tells another system to give the drug.
func (c course) status(o clinic.Order, struck map[event.ID]bool) string {
	stands := func(id event.ID) bool { return !struck[id] }
	switch {
	case o.Stopped || slices.ContainsFunc(c.stops, stands):
		return "stopped"
	case slices.ContainsFunc(c.doses, stands):
		return "completed"
	}
	return "active"
}

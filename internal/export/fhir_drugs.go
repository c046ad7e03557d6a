package export

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// orders is what became of each drug order, by its id.
type orders map[event.ID]course

// A course is the records that may end an order. Whether they stand is known only at the end of the history.
type course struct {
	known, repeats  bool
	stops           []mention
	given, withheld []mention // doses, which are not kept once the order is known to repeat
}

// A mention is a record that names an order. It counts only if it is on the order's chart.
type mention struct {
	id       event.ID
	entities []event.Entity
}

func mentionBy(r *clinic.Record) mention { return mention{r.ID, slices.Clone(r.Entities)} }

func isOrder(r *clinic.Record) bool {
	return r.Kind == clinic.KindOrder && r.Field("stop") == "" && r.Key(clinic.PatientType) != ""
}

func (all orders) add(r *clinic.Record) {
	switch {
	case isOrder(r):
		c := all[r.ID]
		if c.known, c.repeats = true, r.Order().Repeats(); c.repeats {
			c.given, c.withheld = nil, nil
		}
		all[r.ID] = c
	case r.Kind == clinic.KindOrder:
		c := all[r.Ref("stop")]
		c.stops = append(c.stops, mentionBy(r))
		all[r.Ref("stop")] = c
	case r.Kind == clinic.KindDose:
		order := r.Ref("order") // which comes later in the history if its first stamp was lost
		if c := all[order]; order != (event.ID{}) && !c.repeats {
			if r.Given() {
				c.given = append(c.given, mentionBy(r))
			} else {
				c.withheld = append(c.withheld, mentionBy(r))
			}
			all[order] = c
		}
	}
}

// status is a MedicationRequest's. One that is left active tells another system to give the drug.
func (c course) status(o clinic.Order, patient string, amended clinic.Amendments) string {
	stands := func(m mention) bool { return amended.Stands(patient, m.id, m.entities) }
	switch {
	case o.Stopped || slices.ContainsFunc(c.stops, stands):
		return "stopped"
	case slices.ContainsFunc(c.given, stands):
		return "completed"
	case slices.ContainsFunc(c.withheld, stands): // it is no longer due, but may yet be given
		return "on-hold"
	}
	return "active"
}

func medication(r *clinic.Record) member {
	return member{"medicationCodeableConcept", concept(cmp.Or(cleaned(r.Drug()), "not stated"))}
}

func (s *survey) order(r *clinic.Record) object {
	o := r.Order()
	repeat := object{{"frequency", 1}, {"period", o.EveryH}, {"periodUnit", "h"}}
	timing := object{{"repeat", when(o.EveryH > 0, repeat)}, {"code", concept(o.UnreadEvery)}}
	return resource("MedicationRequest", r.ID.String(), object{
		status(r, s.orders[r.ID].status(o, r.Key(clinic.PatientType), s.amended)), subject(r), note(r), medication(r),
		{"intent", "order"},
		{"authoredOn", instant(o.Time)},
		{"dosageInstruction", list{object{{"text", o.Dose}, {"route", concept(o.Route)}, {"timing", timing}}}},
	})
}

func (s *survey) dose(r *clinic.Record) object {
	standing, reason := "completed", ""
	if !r.Given() {
		standing, reason = "not-done", r.Field("reason")
	}
	order := r.Ref("order")
	return resource("MedicationAdministration", r.ID.String(), object{
		status(r, standing), subject(r), note(r), medication(r),
		{"statusReason", list{concept(reason)}},
		{"effectiveDateTime", instant(r.At())},
		{"performer", list{object{{"actor", display(r.Field("by"))}}}},
		{"request", when(s.orders[order].known, object{{"reference", "MedicationRequest/" + order.String()}})},
		{"dosage", dosage(r)},
	})
}

// plainAmount is one number and its unit. "20 000 units" and "10 to 20 mg" must not be taken for 20 and 10.
var plainAmount = regexp.MustCompile(`^([0-9.]+) *(\pL\PN*)?$`)

// dosage is only there for a plain amount: R4 allows none without a quantity.
func dosage(r *clinic.Record) any {
	parts := plainAmount.FindStringSubmatch(r.Field("dose"))
	if parts == nil {
		return nil
	}
	value, err := strconv.ParseFloat(parts[1], 64)
	return when(err == nil, object{{"dose", object{{"value", value}, {"unit", parts[2]}}}, {"route", concept(r.Field("route"))}})
}

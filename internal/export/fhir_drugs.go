package export

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// orders is what became of each drug order, by its id. Until the whole history has been read, it is as it was written.
type orders map[event.ID]clinic.Order

func isOrder(r *clinic.Record) bool {
	return r.Kind == clinic.KindOrder && r.Field("stop") == "" && r.Key(clinic.PatientType) != ""
}

// noteDrugs keeps the records that decide whether an order is still open. Most doses are of orders that repeat, and do not.
func (s *survey) noteDrugs(e *event.Entry) {
	r := clinic.NewRecord(e)
	if isOrder(r) {
		s.orders[r.ID] = r.Order()
		s.treated[r.Key(clinic.PatientType)] = true
	}
	if r.Kind == clinic.KindOrder || r.Kind == clinic.KindDose && !s.orders[r.Ref("order")].Repeats() {
		s.keep(e, []string{r.Kind})
	}
}

// foldOrders asks the fold what became of each order, and which order each dose that names none counts against.
func (s *survey) foldOrders() error {
	patients := map[string]bool{} // each once, however many keys they have
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(s.treated)), s.amended.MovedTo()) {
		patients[s.amended.KeyFor(clinic.PatientType, key)] = true
	}
	for key := range patients {
		folded, doses, err := s.site().Orders(key)
		if err != nil {
			return err
		}
		for _, o := range folded {
			s.orders[o.ID] = o
		}
		for _, d := range doses {
			s.orderOf[d.ID] = d.Order
		}
	}
	return nil
}

// orderStatus is a MedicationRequest's. One that is left active tells another system to give the drug.
func orderStatus(o clinic.Order) string {
	switch {
	case o.Stopped:
		return "stopped"
	case o.Spent():
		return "completed"
	case o.OnHold || o.Withheld != nil && !o.Repeats(): // it is not due, but may yet be given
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
		status(r, orderStatus(s.orders[r.ID])), subject(r), note(r), medication(r),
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
	order := cmp.Or(s.orderOf[r.ID], r.Ref("order"))
	_, known := s.orders[order]
	return resource("MedicationAdministration", r.ID.String(), object{
		status(r, standing), subject(r), note(r), medication(r),
		{"statusReason", list{concept(reason)}},
		{"effectiveDateTime", instant(r.At())},
		{"performer", list{object{{"actor", display(r.Field("by"))}}}},
		{"request", when(known, object{{"reference", "MedicationRequest/" + order.String()}})},
		{"dosage", dosage(r)},
	})
}

// dosage is only there for a plain amount: R4 allows none without a quantity.
func dosage(r *clinic.Record) any {
	value, unit, plain := clinic.Amount(r.Field("dose"))
	return when(plain, object{{"dose", object{{"value", value}, {"unit", unit}}}, {"route", concept(r.Field("route"))}})
}

package export

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// orders is the status of each drug order, by its id. Until the orders have been folded, it is as it was written.
type orders map[event.ID]string

func isOrder(r *clinic.Record) bool {
	return r.Kind == clinic.KindOrder && r.Field("stop") == "" && r.Key(clinic.PatientType) != ""
}

// noteOrder notes an entry, if it is an order.
func (s *survey) noteOrder(e *event.Entry) {
	if clinic.KindOf(e.Kind) != clinic.KindOrder {
		return
	}
	if r := clinic.NewRecord(e); isOrder(r) {
		s.orders[r.ID] = orderStatus(r.Order())
		s.treated[r.Key(clinic.PatientType)] = true
	}
}

// foldOrders asks the fold what became of each order, and which order each dose that names none counts against.
// It reads one patient at a time, since all of a mission's doses would take gigabytes.
func (s *survey) foldOrders(src Source) error {
	patients := map[string]bool{} // each once, however many keys they have
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(s.treated)), s.amended.MovedTo()) {
		patients[s.amended.KeyFor(clinic.PatientType, key)] = true
	}
	site, read := s.site(), src.Charts()
	named := map[event.ID]event.ID{} // the order that each of one patient's doses names
	site.Read = func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity)
		for i := range entries {
			if e := &entries[i]; clinic.KindOf(e.Kind) == clinic.KindDose {
				named[e.ID] = clinic.NewRecord(e).Ref("order")
			}
		}
		return entries, err
	}
	for key := range patients {
		clear(named)
		folded, doses, err := site.Orders(key)
		if err != nil {
			return err
		}
		for _, o := range folded {
			s.orders[o.ID] = orderStatus(o)
		}
		for _, d := range doses {
			if d.Order != named[d.ID] {
				s.orderOf[d.ID] = d.Order
			}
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
		status(r, cmp.Or(s.orders[r.ID], orderStatus(clinic.Order{}))), subject(r), note(r), medication(r),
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

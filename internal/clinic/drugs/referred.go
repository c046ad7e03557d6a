package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// This file says which order here takes a dose that was under an order at another site.

// continuing gives the latest order that is part of the same course as a referred dose, or nil.
func (l *List) continuing(d *dose) *order {
	course := d.record.Field(record.FieldCourse)
	if course == "" {
		return nil
	}
	for _, o := range slices.Backward(record.Tail(l.orders, record.Reach(len(l.doses)))) {
		if (!o.Stopped || d.At < o.stoppedAt) && o.record.Course() == course {
			return o
		}
	}
	return nil
}

// ofAnotherCourse reports whether a referred dose was under an order that this one cannot stand for. One of the same shape
// can, if staff typed it themselves.
func (d *dose) ofAnotherCourse(o *order) bool {
	shape := d.record.Field(record.FieldShape)
	return shape != "" && (shape != o.Shape || o.record.Field("continues") != "")
}

// wasUnscheduled reports whether a referred dose was under an order that has no schedule. With no order here, it is an extra.
func (d *dose) wasUnscheduled() bool {
	shape := d.record.Field(record.FieldShape)
	return shape != "" && shape != Scheduled
}

// SameDrug reports whether two names are of one drug.
func (t *Table) SameDrug(a, b string) bool { return t.drug(a).key == t.drug(b).key }

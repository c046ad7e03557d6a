package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// LimitsDay reports whether the site, or any of a patient's orders, has a daily maximum for the drug of a dose, by any route.
func (t *Table) LimitsDay(dose *record.Record, orders []Order) bool {
	written := dose.Field("drug")
	if i := slices.IndexFunc(orders, func(o Order) bool { return o.ID == OrderOf(dose) }); written == "" && i >= 0 {
		written = orders[i].Drug
	}
	drug := t.name(written)
	return slices.ContainsFunc(t.limitsOf(drug, ""), func(l limit) bool { return l.daily }) ||
		slices.ContainsFunc(orders, func(o Order) bool { return o.MaxDaily != "" && t.name(o.Drug).shares(drug) })
}

package drugs

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// LimitsDay reports whether the site has a daily maximum for the drug of a dose, by any route. The orders are the patient's.
func (t *Table) LimitsDay(dose *record.Record, orders []Order) bool {
	drug := dose.Field("drug")
	if i := slices.IndexFunc(orders, func(o Order) bool { return o.ID == OrderOf(dose) }); drug == "" && i >= 0 {
		drug = orders[i].Drug
	}
	return slices.ContainsFunc(t.limitsOf(t.name(drug), ""), func(l limit) bool { return l.daily })
}

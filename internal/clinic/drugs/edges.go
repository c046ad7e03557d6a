package drugs

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"lifeboat/internal/clinic/record"
)

// This file says which unstamped records a new order, dose or allergy names, and finds the records that somebody acted without.
// The two must agree: a record counts as overlooked only by an author who would have named it.

// BearingOn gives the records that a draft is weighed against, the most important last. For an order or a dose they are the
// allergies and some of its own drug's doses, and for an order that drug's open orders too. For an allergy they are each drug's last dose.
func (l *List) BearingOn(draft *record.Record) (records record.History) {
	if draft.Kind == record.KindAllergy {
		for _, key := range slices.Sorted(maps.Keys(l.given)) {
			records = append(records, record.Tail(l.given[key], 1)[0].record)
		}
		return records
	}
	key, infusion := l.drug(DrugOf(draft)).key, false
	if o := cmp.Or(l.byID[draft.Ref("stop")], l.byID[OrderOf(draft)]); o != nil {
		key, infusion = o.drugKey, o.Shape == Infusion
	}
	var doses record.History
	for _, d := range l.doses {
		if !slices.Contains(d.drugKeys(), key) {
			continue
		}
		doses = append(doses, d.record)
		sameSlot := draft.Field("due") != "" && d.Order == OrderOf(draft) && d.record.Field("due") == draft.Field("due")
		mayBeItsOwn := d.order == nil && draft.Kind == record.KindOrder
		if sameSlot || mayBeItsOwn || infusion { // each start or pause of an infusion is weighed against all the others
			records = append(records, d.record)
		}
	}
	records = append(records, l.chart.Knowledge.Unreplaced(record.Tail(doses, record.LeastReach).InHistoryOrder())...)
	given := l.given[key]
	next := sort.Search(len(given), func(i int) bool { return given[i].At > draft.At() })
	for _, d := range given[max(next-1, 0):min(next+1, len(given))] { // those on either side of its time
		records = append(records, d.record)
	}
	records = append(records, l.chart.History.Of(record.KindAllergy)...)
	for _, o := range l.byDrug[key] {
		if o.Open() && draft.Kind == record.KindOrder && !draft.Stops() {
			records = append(records, o.record)
		}
	}
	return records
}

// Overlooked reports whether a colleague acted without an allergy or a dose before any server had it. For an allergy, that
// is any later order or dose. For a dose, it is the next order or dose of its drug, if that soon followed.
func (l *List) Overlooked(r *record.Record) bool {
	if l.acts == nil {
		l.listActs()
	}
	acts := l.acts[l.drugOfDose[r]]
	next, _ := slices.BinarySearchFunc(acts, r, byWriting)
	later := record.Head(acts[next:], record.Reach(len(l.allergies)))
	if r.Kind == record.KindDose {
		later = record.Head(later, 2) // itself, and the next
	}
	return slices.ContainsFunc(later, func(act *record.Record) bool {
		matters := r.Kind == record.KindAllergy || act.Written()-r.Written() < record.DoseMatters.Milliseconds()
		return act != r && matters && !r.StampedBefore(act) && l.chart.Knowledge.Unaware(act, r)
	})
}

// anyDrug is the key in List.acts of all the orders and doses.
const anyDrug = ""

func (l *List) listActs() {
	l.acts, l.drugOfDose = map[string]record.History{}, map[*record.Record]string{}
	add := func(key string, r *record.Record) {
		l.acts[anyDrug] = append(l.acts[anyDrug], r)
		if key != anyDrug {
			l.acts[key] = append(l.acts[key], r)
		}
	}
	for _, o := range l.orders {
		add(o.drugKey, o.record)
	}
	for _, d := range l.doses {
		l.drugOfDose[d.record] = d.drugKeys()[0]
		add(d.drugKeys()[0], d.record)
	}
	for _, acts := range l.acts {
		slices.SortFunc(acts, byWriting)
	}
}

package clinic

import (
	"slices"
	"sort"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// drugList folds the patient's orders, doses and allergies.
func (p person) drugList() *drugs.List { return p.drugListBy(p.stayEnds()) }

// DrugsOnLeaving folds a patient's drugs as if their last stay went on, which is how the next site takes them over.
func (s Site) DrugsOnLeaving(key string) (*drugs.List, error) {
	p, err := s.person(key)
	if err != nil {
		return nil, err
	}
	return p.drugListBy(func(r *record.Record) *record.Record {
		if p.stays.InLast(r) {
			return nil
		}
		return p.stays.End(r)
	}), nil
}

func (p person) drugListBy(stayEnd func(*record.Record) *record.Record) *drugs.List {
	return drugs.Fold(drugs.Chart{
		Site: p.site(), History: p.History, Chains: p.family.Chains, Knowledge: p.Knowledge, Describe: Describe, Relatives: p.Relatives(),
		StayEnd: stayEnd, Unfiled: p.stays.Unfiled, MayHaveEnded: p.stays.MayHaveEnded(),
	}, p.family.drugTable)
}

// Doubt withdraws what the chart says is due, wherever its holder may lack a dose. It is for a reader who learns what
// may be missing only after folding.
func (p *Patient) Doubt(d record.Doubt) {
	p.Orders = drugs.Doubted(p.Orders, p.Narrowed(d))
	p.Brief = p.WithOrders(p.Orders)
}

// weight gives the patient's latest weight in this stay, in kg. It is zero if there is none, or if that is in doubt.
func (p person) weight() float64 {
	for _, r := range slices.Backward(p.vitals()) {
		if hasWeight(r) {
			return likelyWeight(r)
		}
	}
	return 0
}

// weights gives a function for the weight at a time: the last that had been taken by then, or else the stay's first.
// It passes over those that are in doubt, since a slip must not end a hazard.
func (p person) weights() func(at int64) float64 {
	var kgs []float64
	var from []int64 // the earliest time of each weight and those after it
	for _, r := range p.vitals() {
		if kg := likelyWeight(r); kg > 0 {
			kgs, from = append(kgs, kg), append(from, r.CareTime())
		}
	}
	for i := len(from) - 2; i >= 0; i-- {
		from[i] = min(from[i], from[i+1])
	}
	return func(at int64) float64 {
		if len(kgs) == 0 {
			return 0
		}
		next := sort.Search(len(from), func(i int) bool { return from[i] > at })
		return kgs[max(next-1, 0)]
	}
}

// likelyWeight is zero if a record has no weight, or one that is in doubt.
func likelyWeight(r *record.Record) float64 {
	sign := record.SignOf("weight")
	if kg, legibility := sign.In(r); legibility == record.Readable && signDoubt(sign, r) == "" {
		return kg
	}
	return 0
}

func hasWeight(r *record.Record) bool {
	_, legibility := record.SignOf("weight").In(r)
	return legibility != record.Absent
}

// keepWeights marks a chain's weights, since each dose is held to that of its time.
func keepWeights(history []event.Entry, keep []bool) {
	for i := range history {
		if e := &history[i]; !keep[i] && e.Body != nil && record.KindOf(e.Kind) == record.KindVitals {
			keep[i] = hasWeight(record.NewRecord(e))
		}
	}
}

// allergies has the patient's own, and those on another chart that may be theirs.
func (p person) allergies() []drugs.Allergy {
	return append(drugs.Allergies(p.Of(record.KindAllergy, record.KindRegister)...), p.allergiesInDoubt()...)
}

func (p person) allergiesInDoubt() []drugs.Allergy {
	_, others := p.InDoubt()
	return drugs.Allergies(others.Of(record.KindAllergy, record.KindRegister)...)
}

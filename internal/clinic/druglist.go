package clinic

import (
	"math"
	"slices"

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
func (p person) weight() float64 { return p.weights()(math.MaxInt64) }

// weightsKept is how many of a chart's latest weights a phone has.
const weightsKept = 32

// weights gives a function for the weight at a time: the last that had been taken by then, or else the stay's first.
// It is zero before the oldest that a phone would have, so that every reader agrees.
func (p person) weights() func(at int64) float64 {
	taken := slices.DeleteFunc(p.vitals(), func(r *record.Record) bool { return !hasWeight(r) })
	hasFirst := len(taken) < weightsKept
	taken = record.Tail(taken, weightsKept)
	kgs := make([]float64, len(taken))
	for i, r := range taken {
		if sign := record.SignOf("weight"); signDoubt(sign, r) == "" {
			kgs[i], _ = sign.In(r)
		}
	}
	return func(at int64) float64 {
		for i, r := range slices.Backward(taken) {
			if r.CareTime() <= at || i == 0 && hasFirst {
				return kgs[i]
			}
		}
		return 0
	}
}

func hasWeight(r *record.Record) bool {
	_, legibility := record.SignOf("weight").In(r)
	return legibility != record.Absent
}

// keepWeights marks the latest of a chain's weights, since each dose is held to that of its time.
func keepWeights(history []event.Entry, keep []bool) {
	for i, kept := len(history)-1, 0; i >= 0 && kept < weightsKept; i-- {
		if e := &history[i]; e.Body != nil && record.KindOf(e.Kind) == record.KindVitals && hasWeight(record.NewRecord(e)) {
			keep[i] = true
			kept++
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

package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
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
	sign := record.SignOf("weight")
	for _, r := range slices.Backward(p.vitals()) {
		if signDoubt(sign, r) != "" {
			return 0
		}
		if kg, legibility := sign.In(r); legibility != record.Absent {
			return kg
		}
	}
	return 0
}

// allergies has the patient's own, and those on another chart that may be theirs.
func (p person) allergies() []drugs.Allergy {
	return append(drugs.Allergies(p.Of(record.KindAllergy, record.KindRegister)...), p.allergiesInDoubt()...)
}

func (p person) allergiesInDoubt() []drugs.Allergy {
	_, others := p.InDoubt()
	return drugs.Allergies(others.Of(record.KindAllergy, record.KindRegister)...)
}

package clinic

import (
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// drugList folds the patient's orders, doses and allergies.
func (p person) drugList() *drugs.List {
	return drugs.Fold(drugs.Chart{
		Site: p.site(), History: p.History, Chains: p.family.Chains, Knowledge: p.Knowledge, Describe: Describe,
		StayEnd: p.stayEnds(), Unfiled: p.stays.Unfiled, MayHaveEnded: p.stays.MayHaveEnded(),
	}, p.family.drugTable)
}

// Doubt withdraws what the chart says is due, wherever its holder may lack a dose. It is for a reader who learns what
// may be missing only after folding.
func (p *Patient) Doubt(d record.Doubt) {
	p.Orders = drugs.Doubted(p.Orders, p.Narrowed(d))
	p.Brief = p.WithOrders(p.Orders)
}

// weight gives the patient's latest weight in this stay, in kg, or zero.
func (p person) weight() (kg float64) {
	for _, sign := range signs(p.stays.InCareOrder(p.stays.Last().Records.Of(record.KindVitals))) {
		if sign.Name == phrase.Say("sign.weight") && !sign.Unlikely {
			kg, _ = words.ParseNumber(sign.Value)
		}
	}
	return kg
}

// allergies has the patient's own, and those on another chart that may be theirs.
func (p person) allergies() []drugs.Allergy {
	return append(drugs.Allergies(p.Of(record.KindAllergy, record.KindRegister)...), p.allergiesInDoubt()...)
}

func (p person) allergiesInDoubt() []drugs.Allergy {
	_, others := p.InDoubt()
	return drugs.Allergies(others.Of(record.KindAllergy, record.KindRegister)...)
}

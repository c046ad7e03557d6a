package flowsheet

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// A route is a way in or out of the body, and the field of a kind of record that measures it in ml.
type route struct {
	name, kind, field string
	out               bool
}

var routes = []route{
	{"oral", record.KindFluids, "oral_ml", false},
	{"iv", record.KindFluids, "iv_ml", false},
	{"blood", record.KindTransfusion, "volume_ml", false},
	{"urine", record.KindFluids, "urine_ml", true},
	{"drain", record.KindFluids, "drain_ml", true},
	{"gastric", record.KindFluids, "gastric_ml", true},
	{"other", record.KindFluids, "other_out_ml", true},
	{"surgery", record.KindSurgery, "blood_loss_ml", true},
}

func (way route) has(r *record.Record) bool {
	return r.Kind == way.kind && !r.Restated && (r.Field(way.field) != "" || r.Kind == record.KindTransfusion)
}

// InBalance reports whether one of the site's own records counts in its stay's balance.
func InBalance(r *record.Record) bool {
	return slices.ContainsFunc(routes, func(way route) bool { return way.has(r) })
}

// A Balance is the fluid of 24 hours, in ml.
type Balance struct {
	In      float64            `json:"in"`
	Out     float64            `json:"out"`
	ByRoute map[string]float64 `json:"by_route"`
	// Unmeasured is how many amounts the sums leave out: transfusions with no volume, and volumes that cannot be read.
	Unmeasured int `json:"unmeasured"`
}

// Fluids gives the balance of the last 24 hours, and then of each 24 hours before, as far back as there is any or three days.
func Fluids(stay record.History, now int64) []Balance {
	const mostDays = 3
	balances := []Balance{}
	for _, r := range stay {
		if elsewhere := r.Referred(); elsewhere != nil && elsewhere.Field(record.FieldBalanced) == "true" {
			r = elsewhere
		}
		for _, way := range routes {
			if !way.has(r) {
				continue
			}
			day := int(min(max(now-r.Ended(), 0)/(24*time.Hour).Milliseconds(), mostDays))
			if day == mostDays {
				continue
			}
			for len(balances) <= day {
				balances = append(balances, Balance{ByRoute: map[string]float64{}})
			}
			balances[day].add(way, r)
		}
	}
	return balances
}

func (b *Balance) add(way route, r *record.Record) {
	const most = 1e6 // which keeps the sums finite
	ml, ok := r.Number(way.field)
	if !ok || ml < 0 || ml > most {
		b.Unmeasured++
		return
	}
	b.ByRoute[way.name] += ml
	if way.out {
		b.Out += ml
	} else {
		b.In += ml
	}
}

// DescribeFluids puts a record of fluids in one line.
func DescribeFluids(r *record.Record) phrase.Phrase {
	var amounts []phrase.Phrase
	for _, way := range routes {
		if ml := r.Field(way.field); way.kind == record.KindFluids && ml != "" {
			amounts = append(amounts, phrase.Join(" ", phrase.Term("fluid", way.name), ml+" ml"))
		}
	}
	return phrase.Join(phrase.Colon, phrase.Say("record.fluids"), phrase.List(phrase.Comma, amounts))
}

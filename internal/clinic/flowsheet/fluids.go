package flowsheet

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
)

// A route is a way in or out of the body, and the field of a kind of record that measures it in ml.
type route struct {
	name, kind, field string
	out               bool
}

var routes = func() (all []route) {
	for _, d := range kinds.All {
		for _, f := range d.Fields {
			if f.Balance != nil {
				all = append(all, route{name: f.Balance.Route, kind: d.Kind, field: f.Name, out: f.Balance.Out})
			}
		}
	}
	return all
}()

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

// mostDays is how far back balances go.
const mostDays = 3

func daysAgo(r *record.Record, now int64) int {
	return int(min(max(now-r.Ended(), 0)/(24*time.Hour).Milliseconds(), mostDays))
}

// StillCounted is how many of some records are recent enough to be in a balance.
func StillCounted(records record.History, now int64) (n int) {
	for _, r := range records {
		if daysAgo(r, now) < mostDays {
			n++
		}
	}
	return n
}

// Fluids gives the balance of the last 24 hours, and then of each 24 hours before, as far back as there is any or three days.
func Fluids(stay record.History, now int64) []Balance {
	balances := []Balance{}
	for _, r := range stay {
		if elsewhere := r.Referred(); elsewhere != nil && elsewhere.Field(record.FieldBalanced) == "true" {
			r = elsewhere
		}
		for _, way := range routes {
			if !way.has(r) {
				continue
			}
			day := daysAgo(r, now)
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

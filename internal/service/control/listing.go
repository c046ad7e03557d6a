package control

import (
	"cmp"
	"encoding/json"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/lacking"
)

const awaitsReview = "has records that await review"

// A listing is what the loss report and an evacuation read of the board, or of the stock of blood.
type listing struct {
	rows     []listed
	standing server.Standing
	inReview cases.InReview
}

// A listed is one of its rows.
type listed struct {
	Key, Name, Alias, Discharged string
	Place                        stays.Place
	Allergies                    []struct{ Substance string }
	Alerts                       []struct {
		Kind         string
		Acknowledged bool
	}

	row cases.Row
}

// read starts afresh if it is called again.
func (l *listing) read(list cases.List) error {
	*l = listing{standing: list.Standing, inReview: list.InReview}
	return list.Each(func(row *cases.Row) error {
		l.rows = append(l.rows, listed{row: cases.Row{Chains: row.Chains, Edition: row.Edition, InReview: row.InReview, Wards: row.Wards}})
		return json.Unmarshal(row.JSON, &l.rows[len(l.rows)-1])
	})
}

// caution says why a row's chart must be checked, if it must.
func (l *listing) caution(row listed) string {
	if row.row.InReview {
		return awaitsReview
	}
	for _, alert := range row.Alerts {
		if alert.Kind == record.AlertUnchecked && !alert.Acknowledged {
			return "may lack records"
		}
	}
	if l.inReview.Unnamed {
		return "may have records that await review"
	}
	return ""
}

// mayAlsoBeInCare is the patients that a whole board lacks, and that a record would put there which is missing or awaits review.
func (l *listing) mayAlsoBeInCare(lacks lacking.List) (charts []ChartToCheck) {
	const mayBeInCare = ", and may be in care"
	var met []event.Entity
	families := map[uint64]bool{}
	for _, row := range l.rows {
		if !families[row.row.Edition] {
			families[row.row.Edition] = true
			met = append(met, row.row.Chains...)
		}
	}
	for _, c := range lacks.Charts {
		if c.CareUnknown {
			charts = append(charts, ChartToCheck{Key: c.Key, Name: c.Name, Place: c.Place, Why: "lacks " + plural(c.Missing, "record") + mayBeInCare})
			met = append(met, c.Entity)
		}
	}
	for _, key := range l.inReview.Keys(record.PatientType, met) {
		charts = append(charts, ChartToCheck{Key: key, Why: awaitsReview + mayBeInCare})
	}
	return charts
}

// wardRound orders places by ward and bed, with bed 9 before bed 10.
func wardRound(a, b stays.Place) int {
	return cmp.Or(cmp.Compare(a.Ward, b.Ward), len(a.Bed)-len(b.Bed), cmp.Compare(a.Bed, b.Bed))
}

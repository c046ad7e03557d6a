package app

import (
	"cmp"
	"encoding/json"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/siteforms"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// siteForms gives the latest version of each form that the site has made or changed. The screens have the shipped ones.
func (a *App) siteForms() []json.RawMessage {
	var shelf siteforms.Shelf
	a.host.Do(func(p *phone.Phone, _ clock.Now) { shelf = p.Roster().SettingsUnder(siteforms.Prefix) })
	return shelf.Latest()
}

// An Answered is one filled-in form, or one column of a grid.
type Answered struct {
	Dated
	Body  json.RawMessage `json:"body"`
	Cells []record.Cell   `json:"cells,omitempty"` // only of a column
}

// Answers is a patient's screen of forms.
type Answers struct {
	Chart    Chart      `json:"chart"` // without its records
	Answered []Answered `json:"answered"`
	Earlier  int        `json:"earlier"` // how many columns are left out
}

func (a *App) answersOf(q Query) Answers {
	answers := Answers{Chart: a.chart(Query{Key: q.Key})}
	// A grid's columns are left out with a long chart's old vital signs. The chart's sentence says so.
	leavesOut := func(chain event.Entity) bool { return a.files().LeftOut(chain) > 0 }
	answers.Chart.Complete = answers.Chart.Complete && !slices.ContainsFunc(answers.Chart.Chains, leavesOut)
	answers.Answered, answers.Earlier = a.answeredIn(&answers.Chart.Patient, q.Lines)
	return answers
}

// answeredIn gives those of the latest stay, the newest first, with any from the sites that the patient came from.
// It has at most so many columns of each grid.
func (a *App) answeredIn(p *clinic.Patient, mostColumns int) (all []Answered, earlier int) {
	all = []Answered{}
	columns := map[string]int{}
	k := record.NewKnowledge(a.open.patient.Timeline) // p may have only the last lines
	for _, r := range slices.Backward(inOrderOfCare(k, p.LastStay.Records.Of(record.KindForm, record.KindFormColumn, record.KindReferred))) {
		own := cmp.Or(r.Referred(), r)
		switch form := own.Field("form"); {
		case !own.Answered():
		case own.Kind == record.KindForm:
			all = append(all, Answered{Dated: a.dated(r)[0], Body: own.Body})
		case columns[form] < mostColumns:
			all = append(all, Answered{Dated: a.dated(r)[0], Body: own.Body, Cells: own.Cells()})
			columns[form]++
		default:
			earlier++
		}
	}
	return all, earlier
}

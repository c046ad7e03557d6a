package app

import (
	"encoding/json"
	"slices"

	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/flowsheet"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A Flowsheet is a patient's measurements over time.
type Flowsheet struct {
	Chart        Chart               `json:"chart"` // without its records
	Vitals       []flowsheet.Column  `json:"vitals"`
	Fluids       []flowsheet.Balance `json:"fluids"`
	Labs         []flowsheet.Column  `json:"labs"`
	OtherResults []Dated             `json:"other_results"`
	Earlier      int                 `json:"earlier"` // how many sets of vital signs and results are left out
	// FluidsInDoubt is how many records of fluids may be in the wrong stay, since the time of a discharge is in doubt.
	FluidsInDoubt int `json:"fluids_in_doubt"`
}

func (a *App) scoreTable() *earlywarning.Table {
	return earlywarning.TableOf(a.setting(roster.SettingScores))
}

func (a *App) flowsheet(q Query) Flowsheet {
	sheet := Flowsheet{Chart: a.chart(Query{Key: q.Key})}
	p, most := &sheet.Chart.Patient, max(q.Lines, 0)
	sheet.Vitals = flowsheet.Vitals(p.VitalsInOrder, most, p.Identity, a.scoreTable())
	sheet.Fluids = flowsheet.Fluids(p.LastStay.Records, a.siteNow())
	sheet.FluidsInDoubt = flowsheet.StillCounted(p.FluidsInDoubt, a.siteNow())

	results := slices.DeleteFunc(slices.Clone(p.LastStay.Records), func(r *record.Record) bool { return !flowsheet.IsResult(r) && r.Kind != record.KindXRay })
	results = record.Knowledge{}.InCareOrder(results)
	earlierResults := max(len(results)-most, 0)
	panels, others := flowsheet.Labs(results[earlierResults:])
	sheet.Labs, sheet.OtherResults = panels, a.dated(others...)
	sheet.Earlier = len(p.VitalsInOrder) - len(sheet.Vitals) + earlierResults
	return sheet
}

// DraftVitals is a set of vital signs that is about to be recorded.
type DraftVitals struct {
	Key  string          `json:"key"`
	Body json.RawMessage `json:"body"`
}

// bearsOnFlag reports whether a set of vital signs could count towards a flag: the patient has one, or the set gives or
// replaces a reading that has points. The form then marks it as urgent, so that hubs pass it to the whole ward while there
// is no server. A board that has all such sets has the same points for each sign as the chart.
func (a *App) bearsOnFlag(draft DraftVitals) bool {
	p, table := a.chart(Query{Key: draft.Key}), a.scoreTable()
	var taken earlywarning.Readings
	taken.Add(record.NewRecord(&event.Entry{Event: event.Event{Kind: record.KindVitals, Time: a.siteNow(), Body: draft.Body}}))
	replaced := slices.ContainsFunc(table.Score(p.Identity, p.Readings).Causes, func(old earlywarning.Reading) bool {
		_, again := taken[old.Sign]
		return again
	})
	alone := table.Score(p.Identity, taken)
	return p.Flag != nil || replaced || len(alone.Causes) > 0 || alone.Level != "" || alone.AgeUnread
}

package app

import (
	"encoding/json"
	"maps"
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
	OtherResults []*record.Record    `json:"other_results"`
	Earlier      int                 `json:"earlier"` // how many sets of vital signs and results are left out
}

func (a *App) scoreTable() *earlywarning.Table {
	return earlywarning.TableOf(a.setting(roster.SettingScores))
}

func (a *App) flowsheet(q Query) Flowsheet {
	sheet := Flowsheet{Chart: a.chart(Query{Key: q.Key})}
	p, most := &sheet.Chart.Patient, max(q.Lines, 0)
	sheet.Vitals = flowsheet.Vitals(p.VitalsInOrder, most, p.Identity, a.scoreTable())
	sheet.Fluids = flowsheet.Fluids(p.LastStay.Records, a.siteNow())

	results := slices.DeleteFunc(slices.Clone(p.LastStay.Records), func(r *record.Record) bool { return !flowsheet.IsResult(r) })
	slices.SortStableFunc(results, record.ByTime)
	earlierResults := max(len(results)-most, 0)
	panels, others := flowsheet.Labs(results[earlierResults:])
	sheet.Labs, sheet.OtherResults = panels, a.site().Describe(others)
	sheet.Earlier = len(p.VitalsInOrder) - len(sheet.Vitals) + earlierResults
	return sheet
}

// DraftVitals is a set of vital signs that is about to be recorded.
type DraftVitals struct {
	Key  string          `json:"key"`
	Body json.RawMessage `json:"body"`
}

// bearsOnFlag reports whether the patient is flagged before a set of vital signs, or would be after it. The form then marks
// the set as urgent, so that hubs pass it to the whole ward while there is no server.
func (a *App) bearsOnFlag(draft DraftVitals) bool {
	p := a.chart(Query{Key: draft.Key})
	readings := maps.Clone(p.Readings)
	readings.Add(record.NewRecord(&event.Entry{Event: event.Event{Kind: record.KindVitals, Time: a.siteNow(), Body: draft.Body}}))
	return p.Flag != nil || a.scoreTable().Score(p.Identity, readings).Level != ""
}

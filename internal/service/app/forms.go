package app

import (
	"encoding/json"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Draft is a write that has not been made yet.
type Draft struct {
	Write json.RawMessage `json:"write"`
	// Now is the site's time when Record was first pressed, so that pressing it again draws the same findings.
	Now int64 `json:"now"`
	// Label is what was read from the blood unit that is to be received or given. The check finds out which unit that is,
	// so the write's own key for it is only a stand-in.
	Label *Label `json:"label"`
}

// Checked is the answer of a form's check.
type Checked struct {
	Findings finding.List `json:"findings"`
	// Unit is the key to write under for the draft's Label.
	Unit string `json:"unit,omitempty"`
	// Bed is the site's name for the draft's bed, if it lists that.
	Bed string `json:"bed,omitempty"`
}

// draft is the one check of every form. It first fetches what colleagues have recorded on the charts that it will read,
// and then weighs the draft against those.
func (c *check) draft(d Draft) (checked Checked, err error) {
	w, err := event.ParseWrite(d.Write)
	if err != nil {
		return checked, err
	}
	clock := c.clock(c.host.Status())
	if clock.SetBack {
		d.Now = max(d.Now, c.siteNow()) // the page has only the phone's date
	}
	site := c.site()
	site.Doubt.Lead = clock.Lead
	draft := site.Draft(w, d.Now)
	unitKey, _, err := c.checkUnit(draft, d.Label)
	if err != nil {
		return checked, err
	}
	doubts := c.confirm(c.scopeOf(draft, unitKey))
	var ofUnit finding.List
	if checked.Unit, ofUnit, err = c.checkUnit(draft, d.Label); err != nil { // again, with what has just been fetched
		return checked, err
	}
	place, _ := c.placeOf(draft)
	checked.Bed = c.beds().Name(place)
	ofChart, err := site.Check(w, d.Now)
	checked.Findings = finding.Of(slices.Concat(ofUnit, ofChart, c.checkPlace(draft), finding.Questions(doubts...))...)
	return checked, err
}

// warnings is draft for a script that only asks whether a form would stop. It gives the words of each danger and question.
func (c *check) warnings(d Draft) ([]phrase.Phrase, error) {
	checked, err := c.draft(d)
	return checked.Findings.Texts(), err
}

// scopeOf gives what the check of a draft rests on. The key is that of its blood unit, if it has one.
func (a *App) scopeOf(draft *record.Record, unitKey string) (scope Scope) {
	transfusion := draft.Kind == record.KindTransfusion
	if key := draft.Key(record.PatientType); key != "" && (clinic.ReadsPatient(draft.Kind) || transfusion) {
		who, _ := a.site().Find(key) // reading the chart cache cannot fail
		scope.Charts = slices.Clone(who.Chains)
		if !slices.Contains(scope.Charts, patient(key)) {
			scope.Charts = append(scope.Charts, patient(key))
		}
		if draft.Kind == record.KindDose && drugs.Given(draft) {
			scope.Dose = draft
		}
		scope.Harms = transfusion || scope.Dose != nil || draft.Kind == record.KindOrder && !draft.Stops()
	}
	if unitKey != "" {
		scope.Charts = append(scope.Charts, unit(unitKey))
	}
	if place, _ := a.placeOf(draft); place.Bed != "" {
		scope.Ward = place.Ward
	}
	return scope
}

// notes gives the findings that need no press, for a form that is still being filled in. It fetches nothing.
func (a *App) notes(d Draft) ([]phrase.Phrase, error) {
	w, err := event.ParseWrite(d.Write)
	if err != nil {
		return nil, err
	}
	found, err := a.site().Check(w, d.Now)
	return found.Notes(), err
}

// readTime gives the moments that a date and time, as a browser's field has them, can mean at the site.
func (a *App) readTime(typed string) ([]int64, error) { return momentsOf(typed, a.site().Zone) }

// momentsOf gives one moment in Unix milliseconds or, for a time in the hour that repeats when the clocks go back, two.
func momentsOf(typed string, zone *time.Location) (moments []int64, err error) {
	const layout = "2006-01-02T15:04"
	const firstYear = 2002 // the fold reads no earlier time
	face, err := time.Parse(layout, typed)
	if err != nil {
		return nil, phrase.Error("refusal.notATime", "typed", typed)
	}
	if face.Year() < firstYear {
		return nil, phrase.Error("refusal.shortYear", "year", face.Year())
	}
	if moments = record.MomentsOf(face, zone); len(moments) == 0 {
		return nil, phrase.Error("refusal.skippedHour", "time", face.Format("15:04"))
	}
	return moments, nil
}

package app

import (
	"encoding/json"
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A Draft is a write that has not been made yet.
type Draft struct {
	Write json.RawMessage `json:"write"`
	// Now is the site's time when Record was first pressed, so that pressing it again draws the same warnings.
	Now int64 `json:"now"`
}

// draft weighs a draft against the chart as it is now, which may have changed since its form was opened.
func (c *check) draft(d Draft) ([]phrase.Phrase, error) {
	w, err := event.ParseWrite(d.Write)
	if err != nil {
		return nil, err
	}
	warnings, err := c.site().Warnings(w, d.Now)
	if kind := record.KindOf(w.Kind); kind == record.KindDose || kind == record.KindOrder {
		who, _ := c.site().Summary(w.Entities[0].Key) // reading the chart cache cannot fail
		warnings = slices.Concat(warnings, c.doubtsOfPatient(who), c.doubtsOfUnread())
		warnings = append(warnings, c.doubtsOfColleagues(w, who)...)
	}
	warnings = append(warnings, c.bedWarnings(w)...)
	return phrase.Said(warnings...), err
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

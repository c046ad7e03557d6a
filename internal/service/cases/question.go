package cases

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// longestAsked is the most bytes of a name or a number that is looked for.
const longestAsked = 200

// A Question asks for the records that fit all of its fields that are set.
type Question struct {
	Drug     string // of a dose or an order
	Carer    string // who gave the care, typed it in, or was in the team; or the phone
	Donation string
	// From and To are dates, or times at the site, or RFC 3339. A date is all of that day.
	From, To string
	// After is the Next of the last part of the answer.
	After string
}

// A Found is a record that answers a question.
type Found struct {
	ID       event.ID `json:"id"`
	Kind     string   `json:"kind"`
	At       int64    `json:"at"` // the time of care
	Patient  string   `json:"patient,omitempty"`
	Name     string   `json:"name,omitempty"`
	Unit     string   `json:"unit,omitempty"`
	Text     string   `json:"text"`
	By       string   `json:"by,omitempty"`
	Recorder string   `json:"recorder,omitempty"`
	Author   string   `json:"author"`
}

// A filter is a question, ready to be put to records on one goroutine.
type filter struct {
	Question
	from, to int64 // the first is included, and the second is not
	// drugs and carers remember which texts fit, since a chart has few of them and many records.
	drugs, carers map[string]bool
	table         *drugs.Table
}

func (q Question) filter(zone *time.Location) (filter, error) {
	for _, text := range []string{q.Drug, q.Carer, q.Donation} {
		if text != "" && (len(text) > longestAsked || !strings.ContainsFunc(text, isWordy)) {
			return filter{}, Refusal{fmt.Errorf("%.40q is no name or number to look for", text)}
		}
	}
	if q.Drug+q.Carer+q.Donation+q.From+q.To == "" {
		return filter{}, Refusal{errors.New("ask for a drug, a carer, a time or a donation number")}
	}
	from, errFrom := readTime(q.From, zone, daily.Day.Start, slices.Min, math.MinInt64)
	to, errTo := readTime(q.To, zone, daily.Day.End, slices.Max, math.MaxInt64)
	if err := cmp.Or(errFrom, errTo); err != nil {
		return filter{}, Refusal{err}
	}
	if to <= from {
		return filter{}, Refusal{errors.New("the time ends before it begins")}
	}
	return filter{Question: q, from: from, to: to}, nil
}

func isWordy(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

// readTime is told which end of a day a date stands for, which moment a time that repeats does, and what no text does.
func readTime(text string, zone *time.Location, end func(daily.Day) time.Time, pick func([]int64) int64, otherwise int64) (int64, error) {
	const local = "2006-01-02T15:04"
	if text == "" {
		return otherwise, nil
	}
	if day, err := daily.ParseDay(text, zone); err == nil {
		return end(day).UnixMilli(), nil
	}
	if face, err := time.Parse(local, text); err == nil {
		if moments := record.MomentsOf(face, zone); len(moments) > 0 {
			return pick(moments), nil
		}
	}
	for _, layout := range []string{local, time.RFC3339} {
		if moment, err := time.ParseInLocation(layout, text, zone); err == nil {
			return moment.UnixMilli(), nil
		}
	}
	return 0, fmt.Errorf("%q is not a time; write it as 2027-03-01, or 2027-03-01T14:30", text)
}

// matches gives the records of one chart that stand and fit.
func (f filter) matches(site clinic.Site, timeline []*record.Record) (records []*record.Record) {
	f.drugs = map[string]bool{}
	f.table, _ = drugs.ParseTable(site.Drugs, site.DrugClasses) // the fold that gave the timeline has read it
	f.carers = map[string]bool{}
	ordered := map[event.ID]string{}
	for _, r := range timeline {
		if r.Kind == record.KindOrder && f.Drug != "" {
			ordered[r.ID] = drugs.DrugOf(r)
		}
	}
	for _, r := range timeline {
		if !r.Struck && !r.Missing && f.fitsDrug(r, ordered) && clinic.CareBegan(r) >= f.from && clinic.CareBegan(r) < f.to && f.fitsCarer(site, r) {
			records = append(records, r)
		}
	}
	return records
}

// fitsDrug takes a dose or a stop that names only its order to be of that order's drug.
func (f filter) fitsDrug(r *record.Record, ordered map[event.ID]string) bool {
	if f.Drug == "" {
		return true
	}
	if r.Kind != record.KindDose && r.Kind != record.KindOrder {
		return false
	}
	drug := drugs.DrugOf(r)
	if drug == "" {
		drug = cmp.Or(ordered[drugs.OrderOf(r)], ordered[r.Ref("stop")])
	}
	return remembered(f.drugs, drug, f.Drug, f.table.Finds)
}

func (f filter) fitsCarer(site clinic.Site, r *record.Record) bool {
	fits := func(name string) bool { return remembered(f.carers, name, f.Carer, identity.NamesPerson) }
	return f.Carer == "" || slices.ContainsFunc([]string{site.Author(r.ID), r.Field("by"), r.Field("recorder"), r.Field("team")}, fits) ||
		slices.ContainsFunc(r.Performers(), fits)
}

func remembered(known map[string]bool, text, asked string, names func(text, asked string) bool) bool {
	fits, ok := known[text]
	if !ok {
		fits = names(text, asked)
		known[text] = fits
	}
	return fits
}

// foundOf keeps none of the chart's memory.
func foundOf(site clinic.Site, r *record.Record, c clinic.Case) Found {
	return Found{
		ID: r.ID, Kind: r.Kind, At: clinic.CareBegan(r), Patient: c.Key, Name: strings.Clone(cmp.Or(c.Name, c.Alias)), Unit: r.Key(record.UnitType),
		Text: shortened(english.Of(clinic.Describe(r))), By: shortened(r.Field("by")), Recorder: shortened(r.Field("recorder")), Author: site.Author(r.ID),
	}
}

// shortened copies the start of a text. A note may have two megabytes, and its chart has the rest.
func shortened(text string) string {
	const most = 500
	if len(text) <= most {
		return strings.Clone(text)
	}
	return strings.ToValidUTF8(text[:most], "") + "…"
}

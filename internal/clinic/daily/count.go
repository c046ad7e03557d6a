package daily

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// AgeBands are the report's columns.
var AgeBands = []string{"Under 1", "1 to 4", "5 to 17", "18 to 64", "65 and over", "Age not known"}

// bandEnds are the ages at which each band gives way to the next.
var bandEnds = []float64{1, 5, 18, 65}

const (
	unknownAge = 5
	// NotCounted is the group of the rows that say what was left out, and why.
	NotCounted = "Not counted"
)

// A Report is one day's counts.
type Report struct {
	Day      string   `json:"day"`
	Zone     string   `json:"zone"`
	AgeBands []string `json:"age_bands"`
	Rows     []Row    `json:"rows"`
	// Uncounted has a row for each reason that a record was left out of some count.
	Uncounted []Row `json:"uncounted"`
}

// A Row is one item's counts, and what they are of.
type Row struct {
	Code     string    `json:"code"`
	Group    string    `json:"group"`
	Label    string    `json:"label"`
	Counts   []int     `json:"counts"` // by age band
	Total    int       `json:"total"`
	Patients []Counted `json:"patients"`
}

// Counted is one record in a count.
type Counted struct {
	Key    string   `json:"key"`
	Name   string   `json:"name"`
	Band   int      `json:"age_band"`
	Record event.ID `json:"record"`
	At     int64    `json:"at"`
}

// A Day is a date at the site.
type Day struct {
	date time.Time // at noon, which every day has
}

// ParseDay reads a date such as 2027-03-01.
func ParseDay(text string, zone *time.Location) (Day, error) {
	noon, err := time.ParseInLocation(time.DateTime, text+" 12:00:00", zone)
	if err != nil {
		return Day{}, fmt.Errorf("%q is not a day; write it as 2027-03-01", text)
	}
	return Day{noon}, nil
}

// Start is the day's first moment.
func (d Day) Start() time.Time { return record.StartOfDay(d.date, d.date.Location()) }

// End is the next day's Start.
func (d Day) End() time.Time { return Day{d.date.AddDate(0, 0, 1)}.Start() }

// A tally is a report in the making.
type tally struct {
	items      []Item
	day        Day
	start, end int64
	rows       []Row // one for each item
	uncounted  map[string]*Row
	diagnoses  map[string]bool // the codes that were ticked on the day, for the patient in hand
}

// Count makes one day's report. The patients may come in any order.
func Count(items []Item, day Day, patients iter.Seq[*Patient]) Report {
	t := tally{items: items, day: day, start: day.Start().UnixMilli(), end: day.End().UnixMilli(), uncounted: map[string]*Row{}}
	t.diagnoses = map[string]bool{}
	for _, item := range items {
		t.rows = append(t.rows, newRow(item.Code, item.Group, item.Label))
	}
	for p := range patients {
		t.addPatient(p)
	}
	report := Report{Day: day.date.Format(time.DateOnly), Zone: ZoneName(day.date), AgeBands: AgeBands, Rows: t.rows, Uncounted: []Row{}}
	for _, reason := range slices.Sorted(maps.Keys(t.uncounted)) {
		report.Uncounted = append(report.Uncounted, *t.uncounted[reason])
	}
	for _, row := range slices.Concat(report.Rows, report.Uncounted) {
		slices.SortStableFunc(row.Patients, func(a, b Counted) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Key, b.Key)) })
	}
	return report
}

// ZoneName names a moment's zone. It gives an offset for the machine's own, which has no name.
func ZoneName(moment time.Time) string {
	if name := moment.Location().String(); name != "Local" {
		return name
	}
	return "UTC" + moment.Format("-07:00")
}

func newRow(code, group, label string) Row {
	return Row{Code: code, Group: group, Label: label, Counts: make([]int, len(AgeBands)), Patients: []Counted{}}
}

func (r *Row) add(c Counted) {
	r.Counts[c.Band]++
	r.Total++
	r.Patients = append(r.Patients, c)
}

// has reports whether a fact is of the day. One that lasts is so if it holds at the day's last moment.
func (t *tally) has(f fact) bool {
	if f.until != 0 {
		return f.at < t.end && f.until >= t.end
	}
	return f.at >= t.start && f.at < t.end
}

func (t *tally) addPatient(p *Patient) {
	clear(t.diagnoses)
	for _, f := range p.facts {
		if f.source == tick && t.has(f) && t.sourceOf(f.text) == Diagnosis {
			t.diagnoses[f.text] = true
		}
	}
	first, listed := true, false
	for _, f := range t.withoutRepeats(p.facts) {
		lacksRegistration := f.source == doubt && f.text == unregistered // which both care and a bed may show
		if !t.has(f) || lacksRegistration && listed {
			continue
		}
		listed = listed || lacksRegistration
		c := Counted{Key: p.Key, Name: p.Name, Band: p.band(t.day.date), Record: f.record, At: max(f.at, 0)}
		t.addFact(p, f, c)
		if first && c.Band == unknownAge && f.source != Bed && f.source != doubt {
			t.leaveOut(c, noAge)
			first = false
		}
	}
}

// withoutRepeats leaves one tick of an item in each stay, which is the earliest. A procedure instead counts for each operation
// that ticks it, if any does.
func (t *tally) withoutRepeats(facts []fact) (counted []fact) {
	type item struct {
		stay int
		code string
	}
	performed := func(f fact) bool { return f.ofOperation && t.sourceOf(f.text) == Surgery }
	chosen := map[item]int{}
	for i, f := range facts {
		j, met := chosen[item{f.stay, f.text}]
		if f.source == tick && (!met || performed(f) || f.at < facts[j].at && !performed(facts[j])) {
			chosen[item{f.stay, f.text}] = i
		}
	}
	for i, f := range facts {
		if f.source != tick || performed(f) || chosen[item{f.stay, f.text}] == i {
			counted = append(counted, f)
		}
	}
	return counted
}

func (t *tally) addFact(p *Patient, f fact, c Counted) {
	switch f.source {
	case doubt:
		t.leaveOut(c, f.text)
	case tick:
		t.addTick(f, c)
	case Arrival:
		t.addArrival(p, f, c)
	default:
		if !t.addTo(f.source, f, c) && slices.Contains(outcomes, f.source) {
			t.leaveOut(c, oddOutcome)
		}
	}
}

// addTo counts a fact in every item of a source, and reports whether there is any.
func (t *tally) addTo(source Source, f fact, c Counted) (found bool) {
	for i, item := range t.items {
		if item.Source == source {
			found = true
			if !slices.Contains(f.with, item.Unless) {
				t.rows[i].add(c)
			}
		}
	}
	return found
}

func (t *tally) addTick(f fact, c Counted) {
	i := slices.IndexFunc(t.items, func(item Item) bool { return item.Code == f.text && slices.Contains(ticked, item.Source) })
	switch {
	case i < 0:
		t.leaveOut(c, oddTick)
	case t.items[i].Source != Pregnant && !slices.Contains(f.with, t.items[i].Unless):
		t.rows[i].add(c)
	}
}

func (t *tally) addArrival(p *Patient, f fact, c Counted) {
	t.addTo(Arrival, f, c)
	switch pregnant := slices.ContainsFunc(f.with, func(code string) bool { return t.sourceOf(code) == Pregnant }); {
	case pregnant && p.sex != identity.Male:
		t.addTo(Pregnant, f, c)
	case !pregnant && p.sex != "":
		t.addTo(Source(p.sex), f, c)
	default:
		t.leaveOut(c, noSex)
	}
	// One that was ticked on a later day is in that day's report, and this one still lacks it.
	diagnosed := slices.ContainsFunc(f.with, func(code string) bool { return t.diagnoses[code] })
	if !diagnosed && slices.ContainsFunc(t.items, func(item Item) bool { return item.Source == Diagnosis }) {
		t.leaveOut(c, noDiagnosis)
	}
}

func (t *tally) sourceOf(code string) Source {
	item, _ := find(t.items, code)
	return item.Source
}

func (t *tally) leaveOut(c Counted, reason string) {
	if t.uncounted[reason] == nil {
		row := newRow("", NotCounted, reason)
		t.uncounted[reason] = &row
	}
	t.uncounted[reason].add(c)
}

// band gives the patient's age band on a day. It is not known if a year or a month of birth leaves a choice of two.
func (p *Patient) band(day time.Time) int {
	age, known := identity.AgeOn(day, p.age, p.born)
	if !known || bandOf(age.Least) != bandOf(age.Most) {
		return unknownAge
	}
	return bandOf(age.Least)
}

func bandOf(years float64) (band int) {
	for band < len(bandEnds) && years >= bandEnds[band] {
		band++
	}
	return band
}

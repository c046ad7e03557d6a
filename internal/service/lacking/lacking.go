// Package lacking says what a site is missing in the words of the people who must act on it: which patients, in which
// beds, and whom to ask for each phone. The server's own list knows only keys and positions.
package lacking

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

const (
	// chartsAtOnce leaves a small server's other cores to live writes.
	chartsAtOnce = 2
	// A phone's last record is looked for in so many of the newest pages: two days of the busiest site.
	pagesForCarers = 48
)

// A List is all that is known to be missing.
type List struct {
	Standing  report.Standing   `json:"standing"`
	Charts    []Chart           `json:"charts"`    // patients in care first, by ward and bed
	Phones    []Phone           `json:"phones"`    // the most promising first
	Uncounted int               `json:"uncounted"` // missing entries that are in no chart's count
	Unproved  int               `json:"unproved"`  // those that are counted on a revoked server's word
	Named     []report.NamedGap `json:"named"`
}

// A Chart lacks something. Who and where its patient is goes by the records that are here, and by the
// directory's snapshot. A patient has one, whatever keys the missing records were written under.
type Chart struct {
	event.Entity
	Missing int  `json:"missing"`
	InCare  bool `json:"in_care"`
	// CareUnknown is set if the records that are here do not have the patient in care, but a missing one could.
	CareUnknown bool `json:"care_unknown"`
	// PlaceUnsure is set if they do have the patient in care, but a missing one could move or discharge them.
	PlaceUnsure bool   `json:"place_unsure"`
	Name        string `json:"name"`
	stays.Place
	Latest *report.Hole `json:"latest,omitempty"` // the newest of what it lacks that an index names

	whereaboutsInDoubt bool
}

// A Phone is one to go and find.
type Phone struct {
	report.Lead
	LastCarer  string    `json:"last_carer"`           // who wrote its newest record that is here
	LastRecord time.Time `json:"last_record,omitzero"` // when that was stamped
}

// Listing is what Of asks the snapshot for.
var Listing = report.Listing{PerChart: 1, Most: report.MostHolesListed}

// Of makes the list.
func Of(ctx context.Context, snapshot *report.Snapshot) (List, error) {
	gaps, err := snapshot.ListGaps(Listing)
	if err != nil {
		return List{}, err
	}
	list := List{Standing: gaps.Head.Standing, Uncounted: gaps.Head.Uncounted, Unproved: gaps.Head.Unproved, Named: gaps.Head.Named}
	list.Charts, err = chartsOf(ctx, gaps, cases.SiteOf(snapshot, nil), snapshot.FullestCharts(), snapshot.Kin)
	if err != nil {
		return List{}, err
	}
	list.Phones, err = phonesOf(snapshot, gaps.Head.Find)
	return list, err
}

// WhereaboutsInDoubt reports whether one of a list's charts is a patient's, and may lack a record that admits, moves or discharges them.
func WhereaboutsInDoubt(gaps *report.GapList, i int) bool {
	chart, _ := gaps.Chart(i)
	return record.TypeOf(chart.Entity) == record.PatientType && gaps.MayLack(i, stays.Kinds)
}

func chartsOf(ctx context.Context, gaps *report.GapList, site clinic.Site, read event.ChartReader, kin cases.KinFinder) ([]Chart, error) {
	charts := make([]Chart, gaps.Charts())
	var patients []*Chart
	for i := range charts {
		lacks, holes := gaps.Chart(i)
		charts[i] = Chart{Entity: lacks.Entity, Missing: lacks.Missing, whereaboutsInDoubt: WhereaboutsInDoubt(gaps, i)}
		for hole := range holes {
			charts[i].Latest = &hole
		}
		if record.TypeOf(lacks.Entity) == record.PatientType {
			patients = append(patients, &charts[i])
		}
	}
	err := wake.Each(ctx, patients, chartsAtOnce, func(_ context.Context, chart *Chart) error {
		site, read := cases.WithKin(site, read, kin)
		brief, _ := site.Within(read, clinic.Need{SkipLeft: true})
		var patient clinic.Summary
		err := contain.Call(func() (err error) {
			patient, err = brief.Find(chart.Key)
			return err
		})
		if errors.Is(err, contain.ErrPanic) {
			err = nil // it is listed by its key, as someone who may be in care
		}
		chart.Name = cmp.Or(patient.Name, patient.Alias)
		chart.Key = cmp.Or(patient.Key, chart.Key)
		chart.InCare = patient.InCare()
		chart.CareUnknown = patient.Records == 0
		if chart.InCare {
			chart.Place = patient.Place
		}
		return err
	})
	charts = byPatient(charts)
	for i := range charts {
		if c := &charts[i]; c.whereaboutsInDoubt {
			c.CareUnknown, c.PlaceUnsure = !c.InCare, c.InCare
		}
	}
	slices.SortStableFunc(charts, walkingOrder)
	return charts, err
}

// byPatient adds up the charts of each patient, which have the key that stands for them, in some spelling.
func byPatient(charts []Chart) []Chart {
	joined := charts[:0]
	places := map[string]int{}
	for _, c := range charts {
		if record.TypeOf(c.Entity) != record.PatientType {
			joined = append(joined, c)
			continue
		}
		place, met := places[record.KeyOf(c.Key)]
		if !met {
			places[record.KeyOf(c.Key)] = len(joined)
			joined = append(joined, c)
			continue
		}
		first := &joined[place]
		first.Missing += c.Missing
		first.whereaboutsInDoubt = first.whereaboutsInDoubt || c.whereaboutsInDoubt
		if first.Latest == nil || c.Latest != nil && first.Latest.Position.Before(c.Latest.Position) {
			first.Latest = c.Latest
		}
	}
	return joined
}

// walkingOrder is that of a ward round, and then the patients who may be in care, those who have left, and everything else.
func walkingOrder(a, b Chart) int {
	rank := func(c Chart) int {
		switch {
		case c.InCare:
			return 0
		case c.CareUnknown:
			return 1
		case record.TypeOf(c.Entity) == record.PatientType:
			return 2
		}
		return 3
	}
	byNumber := cmp.Or(len(a.Bed)-len(b.Bed), cmp.Compare(a.Bed, b.Bed)) // so bed 9 is before bed 10
	return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Ward, b.Ward), byNumber)
}

func phonesOf(snapshot *report.Snapshot, leads []report.Lead) ([]Phone, error) {
	phones := make([]Phone, len(leads))
	sought := map[event.PhoneID]*Phone{}
	for i, lead := range leads {
		phones[i].Lead = lead
		sought[lead.Phone] = &phones[i]
	}
	pages, err := snapshot.Stretches()
	if err != nil {
		return nil, err
	}
	for _, read := range slices.Backward(pages[max(0, len(pages)-pagesForCarers):]) {
		if len(sought) == 0 {
			break
		}
		entries, err := read()
		if err != nil {
			return nil, err
		}
		for _, e := range slices.Backward(entries) {
			if phone := sought[e.ID.Phone]; phone != nil {
				phone.LastCarer = record.NewRecord(e).Carer()
				phone.LastRecord = time.Unix(e.Stamped, 0).UTC()
				delete(sought, e.ID.Phone)
			}
		}
	}
	return phones, nil
}

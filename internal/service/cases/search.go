package cases

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

const (
	// recordsInAPart ends a part of an answer, once the charts in hand are finished.
	recordsInAPart = 5000
	// chartsAtATime is how many are searched between looks at the clock and at that count.
	chartsAtATime = 32
	// searchBytes is the most memory that the folds of one search take at once.
	searchBytes = 96 << 20
)

// An Answer is a part of what a question found. The parts go through the donations and the wristbands that
// records were written on, which no merge or split between two parts can change. Each is in order of care.
type Answer struct {
	Standing server.Standing `json:"standing"`
	Zone     string          `json:"zone"`
	Records  []Found         `json:"records"`
	// TooLong names the charts whose older notes, vital signs and attachments were not searched.
	TooLong []string `json:"too_long"`
	// Progress counts the charts that have records of the time that was asked for.
	Progress Progress `json:"progress"`
	// Next is the After of the next part, and is empty on the last.
	Next string `json:"next,omitempty"`
}

// Search answers as much of a question as it can in about the time given. If the index is not up to date by then,
// the error is a Progress.
func (x *Index) Search(ctx context.Context, q Question, patience time.Duration) (answer Answer, err error) {
	if _, err := q.filter(time.UTC); err != nil {
		return answer, err
	}
	if q.Donation != "" {
		answer, err = x.searchDonation(ctx, q)
	} else {
		answer, err = x.searchPatients(ctx, q, time.Now().Add(patience))
	}
	slices.SortStableFunc(answer.Records, func(a, b Found) int {
		return cmp.Or(cmp.Compare(a.At, b.At), strings.Compare(a.Patient, b.Patient))
	})
	return answer, err
}

func newAnswer(view View) Answer {
	return Answer{Standing: view.Standing(), Zone: daily.ZoneName(view.Now), Records: []Found{}, TooLong: []string{}}
}

func (x *Index) searchPatients(ctx context.Context, q Question, deadline time.Time) (Answer, error) {
	found, err := x.candidates(ctx, q, deadline)
	if err != nil {
		return Answer{}, err
	}
	f, err := q.filter(found.Now.Location())
	if err != nil {
		return Answer{}, err
	}
	claim := bound.Bulk.Claim()
	defer claim.Release()
	if err := claim.Raise(ctx, searchBytes); err != nil {
		return Answer{}, err
	}
	answer := newAnswer(found.View)
	answer.Progress = found.progress
	for some := range slices.Chunk(found.next, chartsAtATime) {
		if err := answer.addAll(ctx, found.familyReader, f, some); err != nil {
			return answer, err
		}
		answer.Progress.Read += len(some)
		answer.Next = bandOf(some[len(some)-1])
		if len(answer.Records) >= recordsInAPart || time.Now().After(deadline) {
			break
		}
	}
	if answer.Progress.Read == answer.Progress.Of {
		answer.Next = ""
	}
	return answer, nil
}

// familyReader is for one fold.
func (m *moment) familyReader() (clinic.Site, event.ChartReader) {
	return WithKin(m.site, m.Charts, m.Kin)
}

// addAll adds the records that were written on the bands of some entities.
func (a *Answer) addAll(ctx context.Context, reader func() (clinic.Site, event.ChartReader), f filter, entities []event.Entity) error {
	wanted := map[string]bool{}
	for _, entity := range entities {
		wanted[bandOf(entity)] = true
	}
	var adding sync.Mutex
	searched := map[string]bool{} // one fold searches all the bands of a family
	listed := map[event.ID]bool{} // while a chain lacks a merge that another has, two families overlap
	return wake.Each(ctx, entities, foldsAtOnce(), func(ctx context.Context, first event.Entity) error {
		adding.Lock()
		done := searched[bandOf(first)]
		adding.Unlock()
		if done {
			return nil
		}
		site, read := reader()
		site, allowance := site.Within(read, clinic.Need{})
		charts, chains, err := chartsOf(site, first)
		inPart := map[event.Entity]bool{}
		for _, chain := range chains {
			inPart[chain] = wanted[bandOf(chain)]
		}
		var found []Found
		for _, c := range charts {
			err = cmp.Or(err, strikeOnUnits(site, c))
			for _, r := range f.matches(site, c.Timeline) {
				if writtenOn(r, inPart) {
					found = append(found, foundOf(site, r, c))
				}
			}
		}
		adding.Lock()
		defer adding.Unlock()
		if searched[bandOf(first)] {
			return err
		}
		for _, chain := range chains {
			searched[bandOf(chain)] = true
		}
		found = slices.DeleteFunc(found, func(r Found) bool { return listed[r.ID] })
		for _, r := range found {
			listed[r.ID] = true
		}
		a.Records = append(a.Records, found...)
		if allowance.Cut() || f.Drug == "" && allowance.Omitted(record.TypeOf(first)) > 0 {
			a.TooLong = append(a.TooLong, first.Key)
		}
		return cmp.Or(err, ctx.Err())
	})
}

// strikeOnUnits strikes those of a patient's transfusions that were corrected on their units alone, as the chart does.
func strikeOnUnits(site clinic.Site, c clinic.Case) error {
	transfusions := record.History(c.Timeline).Of(record.KindTransfusion)
	_, err := blood.Review(record.Site(site).NewInbox(event.Entity{}, nil), record.Knowledge{}, transfusions, nil)
	return err
}

// writtenOn gives the mark of the first of a family's chains that a record is on.
func writtenOn(r *record.Record, marks map[event.Entity]bool) bool {
	for _, entity := range r.Entities {
		if mark, own := marks[entity]; own {
			return mark
		}
	}
	return false
}

// searchDonation gives the records of every bag of a donation. It needs no index, so a recall never waits for one.
func (x *Index) searchDonation(ctx context.Context, q Question) (Answer, error) {
	view, err := Look(ctx, x.backend)
	if err != nil {
		return Answer{}, err
	}
	f, err := q.filter(view.Now.Location())
	if err != nil {
		return Answer{}, err
	}
	base, read := WithKin(view.Site(nil), view.Charts, view.Kin)
	labels, err := labelsOf(view, q.Donation)
	if err != nil {
		return Answer{}, err
	}
	answer := newAnswer(view)
	listed := map[event.ID]bool{} // a bag is given under each of its labels
	for _, label := range labels {
		site, _ := base.Within(holding(ctx, read, view.Kin), clinic.Need{})
		bags, err := site.Blood().Bags(label)
		if err != nil {
			return answer, err
		}
		var timeline []*record.Record
		for _, bag := range bags {
			timeline = append(timeline, bag.Timeline...)
		}
		for _, r := range f.matches(site, timeline) {
			if listed[r.ID] {
				continue
			}
			listed[r.ID] = true
			c, err := recipient(base, read, r)
			if err != nil {
				return answer, err
			}
			answer.Records = append(answer.Records, foundOf(site, r, c))
		}
	}
	return answer, nil
}

// labelsOf gives a label from which to fold each bag of a donation. One will do for an ISBT 128 number, but each product under
// a site's own number has a chart apart.
func labelsOf(view View, asked string) ([]string, error) {
	labels := []string{asked}
	if !blood.IsLocal(asked) {
		return labels, nil
	}
	number, met := blood.LocalDonation(asked), map[string]bool{blood.DonationOf(asked): true}
	isProduct := func(e event.Entity) bool {
		return record.TypeOf(e) == record.UnitType && blood.IsProductOf(e.Key, number)
	}
	for entity, err := range view.EntitiesWhere(isProduct) {
		if err != nil {
			return nil, err
		}
		if !met[blood.DonationOf(entity.Key)] {
			met[blood.DonationOf(entity.Key)] = true
			labels = append(labels, entity.Key)
		}
	}
	return labels, nil
}

// recipient is the patient whose chart has a unit's record now, after any merges and splits, or nobody.
func recipient(site clinic.Site, read event.ChartReader, r *record.Record) (clinic.Case, error) {
	key := r.Key(record.PatientType)
	if key == "" {
		return clinic.Case{}, nil
	}
	site, _ = site.Within(read, clinic.Need{})
	people, _, err := site.Cases(key)
	for _, c := range people {
		if slices.ContainsFunc(c.Timeline, func(own *record.Record) bool { return own.ID == r.ID }) {
			return c, err
		}
	}
	return clinic.Case{Summary: clinic.Summary{Key: key}}, err
}

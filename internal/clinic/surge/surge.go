// Package surge gives the picture of a whole site that a mass casualty is run from: who is waiting for a bed, which beds
// are free, and who is next for theatre. It reads only the summaries that the fold gives.
//
// Invariants:
//   - A bed is free only if no patient in care has it, keeps it while away, or may have it while records disagree.
//   - No queue has a patient who is triaged black. The one for theatre has nobody who is there, but for a later return.
//   - Each queue goes by triage, and then by who has waited longest. Flags play no part, since a phone has only its own
//     ward's vital signs, and every phone must show the same queue.
package surge

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
)

// An Overview is that picture.
type Overview struct {
	Waiting []Queued   `json:"waiting"`
	Theatre []Queued   `json:"theatre"`
	Wards   []FreeBeds `json:"wards"`
	// Categories sums up those who are waiting, the most urgent category first.
	Categories []Category `json:"categories"`
}

// A Queued is a patient in a queue.
type Queued struct {
	Key    string              `json:"key"`
	Name   string              `json:"name"`
	Alias  string              `json:"alias,omitempty"`
	Triage stays.Triage        `json:"triage"`
	Flag   *earlywarning.Score `json:"flag,omitempty"`
	stays.Whereabouts
	// Since is when they arrived or, for theatre, when they are wanted there. That may be in the future.
	Since int64 `json:"since"`
	// Text is their complaint, or what the operation is for.
	Text    string `json:"text,omitempty"`
	urgency int
}

// FreeBeds are those of one ward.
type FreeBeds struct {
	Ward string   `json:"ward"`
	Free []string `json:"free"`
	Of   int      `json:"of"`
	// Unplaced is how many of the ward's patients are in no listed bed. They may be lying in one that seems free.
	Unplaced int `json:"unplaced"`
}

// A Category is the waiting patients of one triage category.
type Category struct {
	Category string `json:"category"`
	Patients int    `json:"patients"`
	Since    int64  `json:"since"` // when the first of them arrived
}

// Survey makes the overview of the patients in care.
func Survey(patients []*clinic.Summary, wards Wards, now int64) Overview {
	o := Overview{Waiting: []Queued{}, Theatre: []Queued{}, Wards: wards.Free(patients)}
	for _, s := range patients {
		if s.Discharged != "" || len(s.Stays) == 0 || s.Triage.Category == "black" {
			continue
		}
		if ownBed(s).Bed == "" {
			o.Waiting = append(o.Waiting, queued(s, s.Stays[len(s.Stays)-1].Arrived, s.Complaint))
		}
		for _, task := range slices.SortedFunc(slices.Values(s.Open.Recorded), tasks.SoonestFirst) {
			if task.Kind == tasks.Theatre && (!IsTheatre(s.Place.Ward) || isLater(task.Due, now)) {
				o.Theatre = append(o.Theatre, queued(s, task.Due, task.Text))
				break // a patient has one place in the queue
			}
		}
	}
	for i := range o.Theatre {
		if isLater(o.Theatre[i].Since, now) {
			o.Theatre[i].urgency = -1
		}
	}
	slices.SortFunc(o.Waiting, nextFirst)
	slices.SortFunc(o.Theatre, nextFirst)
	o.Categories = categories(o.Waiting)
	return o
}

// isLater reports whether a time is still to come. A colleague's clock may be a little ahead, and their request for
// theatre now must not pass for a later plan.
func isLater(at, now int64) bool {
	const clocksDiffer = 5 * 60_000
	return at > now+clocksDiffer
}

// ownBed is the one that is kept for a patient who is away or, if none is, the one that they are in.
func ownBed(s *clinic.Summary) stays.Place {
	if s.Home != nil && (s.Home.Bed != "" || s.Place.Bed == "") {
		return *s.Home
	}
	return s.Place
}

func queued(s *clinic.Summary, since int64, text string) Queued {
	return Queued{s.Key, s.Name, s.Alias, s.Triage, s.Flag, s.Whereabouts, since, text, stays.Urgency(s.Triage.Category)}
}

func nextFirst(a, b Queued) int {
	return cmp.Or(b.urgency-a.urgency, cmp.Compare(a.Since, b.Since), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Text, b.Text))
}

func categories(waiting []Queued) []Category {
	all := []Category{}
	for _, name := range []string{"red", "", "yellow", "green", "grey"} {
		c := Category{Category: name}
		for _, q := range waiting {
			if stays.Urgency(q.Triage.Category) == stays.Urgency(name) {
				c.Patients++
				c.Since = min(cmp.Or(c.Since, q.Since), q.Since)
			}
		}
		if c.Patients > 0 {
			all = append(all, c)
		}
	}
	return all
}

// Free gives the beds of each ward that none of some patients has.
func (wards Wards) Free(patients []*clinic.Summary) []FreeBeds {
	occupants, claimed, inWard := map[stays.Place]int{}, map[stays.Place]bool{}, map[string]int{}
	for _, s := range patients {
		if s.Discharged != "" {
			continue
		}
		occupants[wards.BedOf(s)]++
		inWard[stays.WardKey(ownBed(s).Ward)]++
		for _, key := range wards.BedsOf(s) {
			claimed[key] = true
		}
	}
	all := []FreeBeds{}
	for _, ward := range wards {
		count := FreeBeds{Ward: ward.Name, Free: []string{}, Of: len(ward.Beds), Unplaced: inWard[stays.WardKey(ward.Name)]}
		for i, key := range ward.keys {
			count.Unplaced -= occupants[key]
			if !claimed[key] {
				count.Free = append(count.Free, ward.Beds[i])
			}
		}
		all = append(all, count)
	}
	return all
}

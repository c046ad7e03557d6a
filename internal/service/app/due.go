package app

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/tasks"
)

// lookAhead is how soon a dose or a set of observations must be due to be on the ward's list. Other tasks always are.
const lookAhead = 4 * time.Hour

// A DueQuery asks for the start of the ward's list of what needs doing.
type DueQuery struct {
	Kind string `json:"kind"` // empty for every kind
	Rows int    `json:"rows"`
}

// A DueList is what needs doing for the patients on the board, the most pressing first.
type DueList struct {
	Rows []*DueRow `json:"rows"`
	More int       `json:"more"`
	// Counts is how many tasks of each kind there are, whichever kind was asked for.
	Counts map[string]int `json:"counts"`
}

// A DueRow is one task, and who it is for.
type DueRow struct {
	tasks.Task
	Patient Bedside `json:"patient"`
}

// A Bedside is as much of a patient's summary as it takes to find them.
type Bedside struct {
	Key    string              `json:"key"`
	Name   string              `json:"name"`
	Alias  string              `json:"alias,omitempty"`
	Triage stays.Triage        `json:"triage"`
	Flag   *earlywarning.Score `json:"flag,omitempty"`
	stays.Whereabouts
}

func (a *App) due(q DueQuery) DueList {
	list := DueList{Rows: []*DueRow{}, Counts: map[string]int{}}
	now := a.siteNow()
	horizon := now + lookAhead.Milliseconds()
	for _, s := range a.wardBoard() {
		s.Brief = a.drugsOnLine(s)
		for _, task := range a.tasksOf(s) {
			if task.Due > horizon && (task.Kind == tasks.Dose || task.Kind == tasks.Observations) {
				continue
			}
			list.Counts[task.Kind]++
			if q.Kind == "" || q.Kind == task.Kind {
				list.Rows = append(list.Rows, &DueRow{task, Bedside{s.Key, s.Name, s.Alias, s.Triage, s.Flag, s.Whereabouts}})
			}
		}
	}
	slices.SortStableFunc(list.Rows, func(x, y *DueRow) int { // of two that are due together, the more urgent patient's stays first
		return cmp.Or(x.rank(now)-y.rank(now), cmp.Compare(x.Due, y.Due))
	})
	list.More = max(len(list.Rows)-max(q.Rows, 0), 0)
	list.Rows = record.Head(list.Rows, max(q.Rows, 0))
	return list
}

// rank keeps what costs a limb or a life, if it is minutes late, from waiting behind routine care that is days late.
func (row *DueRow) rank(now int64) int {
	switch {
	case row.Kind == tasks.Tourniquet:
		return 0
	case row.Due > now:
		return 4
	case row.Patient.Flag != nil:
		return 1
	case row.Kind != tasks.Observations:
		return 2
	}
	return 3
}

// tasksOf gives a patient's tasks. Hubs pass on vital signs only for a chart that is open, and a rebuild brings them
// last, so at those times a colleague may have taken them.
func (a *App) tasksOf(s clinic.Summary) []tasks.Task {
	engine := a.host.Status()
	all, siteNow := s.Tasks(), a.siteNow()
	for i := range all {
		if all[i].Kind == tasks.Observations {
			all[i].Unsure = !serving(engine) || a.rebuilding(engine)
		}
		if record.InFuture(all[i].Since, siteNow) {
			all[i].Due, all[i].Unsure = siteNow, true
		}
	}
	return all
}

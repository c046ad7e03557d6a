package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/labs"
	"lifeboat/internal/clinic/ordersets"
	"lifeboat/internal/format/roster"
)

// A Worklist is what one department has been asked for, by every ward.
type Worklist struct {
	Rows []DueRow `json:"rows"` // the most urgent patient's first, and then the oldest
	// Uncounted is how many charts in use this phone has not yet read, or is behind on.
	Uncounted int `json:"uncounted"`
}

// worklist takes the kind of task that asks the department. From then on, the app has relays pass it every ward's requests.
func (a *App) worklist(kind string) Worklist {
	if !a.takesRequests {
		a.takesRequests = true
		a.subscribe()
	}
	patients, uncounted := a.patientsInCare()
	list := Worklist{Rows: []DueRow{}, Uncounted: uncounted}
	urgency, staleRows := map[string]int{}, 0
	for _, s := range patients {
		rows := len(list.Rows)
		for _, task := range s.Open.Recorded {
			if task.Kind == kind {
				list.Rows = append(list.Rows, DueRow{task, Bedside{s.Key, s.Name, s.Alias, s.Triage, s.Flag, s.Whereabouts}})
				urgency[s.Key] = s.Urgency()
			}
		}
		if len(list.Rows) > rows && a.glanceAt(s.Chains) {
			staleRows++
		}
	}
	list.Uncounted = max(list.Uncounted, staleRows) // a chart may be both
	slices.SortFunc(list.Rows, func(x, y DueRow) int {
		return cmp.Or(urgency[y.Patient.Key]-urgency[x.Patient.Key], cmp.Compare(x.Since, y.Since), cmp.Compare(x.Patient.Key, y.Patient.Key))
	})
	return list
}

func (a *App) labTests(struct{}) ([]labs.Test, error) {
	return labs.ParseTable(cmp.Or(a.setting(roster.SettingTests), labs.DefaultTable))
}

func (a *App) orderSets(struct{}) ([]ordersets.Line, error) {
	return ordersets.ParseTable(a.setting(roster.SettingOrderSets))
}

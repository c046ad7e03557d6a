package app

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/pack"
	"lifeboat/internal/store"
)

const boardKey = "board"

// A board is the folded state of the ward's patients and of the blood that is in use. It is stored, so that the app
// opens without folding anything.
type board struct {
	Lines     map[event.Entity]line
	Dismissed map[event.ID]bool     // refused writes that someone has acknowledged
	stale     map[event.Entity]bool // their charts have changed
	inherited []event.Entity        // folded before this start, perhaps by a release that folded differently
}

// A line is a patient's or a unit's state, with only the alerts that are still open.
type line struct {
	Patient *clinic.Summary
	Unit    *clinic.Unit
	Alerts  []clinic.Alert
}

func loadBoard(st store.Store) *board {
	b := &board{}
	if pack.Load(st, boardKey, b) != nil {
		b = &board{Lines: map[event.Entity]line{}, Dismissed: map[event.ID]bool{}}
	}
	b.stale, b.inherited = map[event.Entity]bool{}, slices.Collect(maps.Keys(b.Lines))
	return b
}

// recheck has one inherited line folded again, if nothing more pressing waits.
func (b *board) recheck() {
	if len(b.stale) == 0 && len(b.inherited) > 0 {
		b.stale[b.inherited[0]], b.inherited = true, b.inherited[1:]
	}
}

func (b *board) save(st store.Store) { st.Put(boardKey, pack.Record(b)) }

func (b *board) shows(entity event.Entity) bool {
	_, ok := b.Lines[entity]
	return ok
}

// refold gives a patient's ward and names to relabel. It cannot fail, since reading the cabinet cannot.
func (b *board) refold(site clinic.Site, entity event.Entity, ward string, relabel func(string, map[string]clinic.Naming)) {
	delete(b.stale, entity)
	delete(b.Lines, entity)
	switch entity.Type {
	case clinic.UnitType:
		u, _ := site.Unit(entity.Key)
		u.Timeline, u.Alerts = nil, openAlerts(u.Alerts)
		if inUse(u) || len(u.Alerts) > 0 {
			b.Lines[entity] = line{Unit: u, Alerts: u.Alerts}
		}
	case clinic.PatientType:
		s, namings, _ := site.Named(entity.Key)
		relabel(s.Place.Ward, namings)
		s.Alerts = openAlerts(s.Alerts)
		if s.MergedInto != "" {
			b.stale[patient(s.MergedInto)] = true
		} else if concerns(s, ward) {
			b.Lines[entity] = line{Patient: &s, Alerts: s.Alerts}
		}
	}
}

// concerns reports whether a ward has the patient, has alerts left about them, or may be one of two that claim them.
func concerns(s clinic.Summary, ward string) bool {
	if ward == "" || clinic.SameWard(s.Place.Ward, ward) {
		return s.Records > 0 && s.Discharged == "" || len(s.Alerts) > 0
	}
	return slices.ContainsFunc(s.Alerts, func(a clinic.Alert) bool { return a.Kind == clinic.AlertPlace })
}

func openAlerts(alerts []clinic.Alert) []clinic.Alert {
	return slices.DeleteFunc(alerts, func(a clinic.Alert) bool { return a.Acknowledged })
}

func inUse(u *clinic.Unit) bool { return u.Fate == clinic.FateInStock || u.Fate == clinic.FateOut }

// wardBoard gives the ward's patients, most urgent first.
func (a *App) wardBoard() []clinic.Summary {
	var all []clinic.Summary
	for _, l := range a.board.Lines {
		if l.Patient != nil {
			all = append(all, *l.Patient)
		}
	}
	return clinic.Board(all, a.host.Status().Self.Ward)
}

// units gives the blood that is out of the cold store, and then the stock by group, soonest to expire first.
func (a *App) units() []*clinic.Unit {
	units := []*clinic.Unit{}
	for _, l := range a.board.Lines {
		if l.Unit != nil && inUse(l.Unit) {
			units = append(units, l.Unit)
		}
	}
	slices.SortFunc(units, func(a, b *clinic.Unit) int {
		return cmp.Or(cmp.Compare(b.Fate, a.Fate), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Expires, b.Expires), cmp.Compare(a.Key, b.Key))
	})
	return units
}

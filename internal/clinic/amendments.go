package clinic

import (
	"iter"
	"slices"

	"lifeboat/internal/event"
)

// AmendingKinds are the records that change what else counts on a chart.
var AmendingKinds = []string{KindCorrection, KindMerge}

// Amendments says what counts on each chart, to a reader of the whole history who cannot fold every one in full.
type Amendments map[event.Entity]amended

type amended struct {
	merged []string // the patient's keys
	struck map[event.ID]bool
}

// Amendments folds the charts of some entities. It needs only their records of AmendingKinds.
func (s Site) Amendments(entities iter.Seq[event.Entity]) (Amendments, error) {
	all := Amendments{}
	for entity := range entities {
		var chart person
		var err error
		if entity.Type == PatientType {
			chart, err = s.person(entity.Key)
		} else {
			chart.history, err = s.read(entity)
		}
		if err != nil {
			return nil, err
		}
		struck := chart.struck()
		for _, r := range chart.history {
			if r.Struck { // a merge can have been undone from the other side
				struck[r.ID] = true
			}
		}
		all[entity] = amended{merged: chart.keys, struck: struck}
	}
	return all, nil
}

// Struck reports whether an event is struck on its patient's chart or, if it has no patient, on its first entity's.
func (a Amendments) Struck(e *event.Event) bool {
	patient := slices.IndexFunc(e.Entities, func(e event.Entity) bool { return e.Type == PatientType })
	return a[e.Entities[max(patient, 0)]].struck[e.ID]
}

// Stands reports whether an event on some entities is on a patient's chart, and is not struck there.
func (a Amendments) Stands(key string, id event.ID, entities []event.Entity) bool {
	chart := a[event.Entity{Type: PatientType, Key: key}]
	return !chart.struck[id] && slices.ContainsFunc(entities, func(e event.Entity) bool {
		return e.Type == PatientType && (e.Key == key || slices.Contains(chart.merged, e.Key))
	})
}

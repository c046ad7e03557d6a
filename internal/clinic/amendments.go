package clinic

import (
	"iter"
	"maps"

	"lifeboat/internal/event"
)

// AmendingKinds are the records that change what else counts on a chart, or that say which bag a label is.
var AmendingKinds = append([]string{KindCorrection, KindMerge, KindSplit}, custodyKinds...)

// Amendments says what counts on each chart, to a reader of the whole history who cannot fold every one in full.
type Amendments struct {
	charts map[event.Entity]*amended // by the type that was meant, and the key as it was written
	moved  map[event.ID]string       // the key that a split gave each record
}

type amended struct {
	key    string // that stands for the chart
	struck map[event.ID]bool
}

func meant(entity event.Entity) event.Entity {
	return event.Entity{Type: TypeOf(entity), Key: entity.Key}
}

// Amendments folds the charts of some entities, each family or donation once. It needs only their records of AmendingKinds.
func (s Site) Amendments(entities iter.Seq[event.Entity]) (Amendments, error) {
	a := Amendments{charts: map[event.Entity]*amended{}, moved: map[event.ID]string{}}
	for entity := range entities {
		if a.charts[meant(entity)] != nil {
			continue
		}
		if err := a.add(s, entity); err != nil {
			return a, err
		}
	}
	return a, nil
}

func (a Amendments) add(s Site, entity event.Entity) error {
	switch TypeOf(entity) {
	case PatientType:
		f, err := s.family(entity.Key)
		if err == nil {
			a.addFamily(f)
		}
		return err
	case UnitType:
		d, err := s.donation(entity.Key)
		for _, b := range d {
			chart := &amended{key: b.key, struck: b.chains.together().struck()}
			for label := range b.chains {
				a.charts[meant(label)] = chart
			}
		}
		return err
	}
	h, err := s.read(entity)
	a.charts[entity] = &amended{key: entity.Key, struck: h.struck()}
	return err
}

func (a Amendments) addFamily(f *family) {
	// The records that splits name are not among those read, so their corrections have not followed them.
	corrected := f.all.struck()
	charts := map[*person]*amended{}
	for _, p := range f.people {
		charts[p] = &amended{key: p.survivor, struck: p.struck()}
		for _, r := range p.history {
			if r.Struck { // a merge can have been undone from the other side
				charts[p].struck[r.ID] = true
			}
		}
	}
	for _, entity := range f.chains {
		a.charts[meant(entity)] = charts[f.wearer(entity.Key)]
	}
	for id, key := range f.all.moves() {
		a.moved[id] = key
		charts[f.wearer(key)].struck[id] = corrected[id]
	}
}

// Amend marks a record as its chart has it: struck or not, and on the patient that a split gave it to.
func (a Amendments) Amend(r *Record) {
	if key, ok := a.moved[r.ID]; ok && r.movable() {
		r.Refile(key)
	}
	on := meant(r.Entities[0])
	if key := r.Key(PatientType); key != "" {
		on = event.Entity{Type: PatientType, Key: key}
	}
	r.Struck = a.charts[on] != nil && a.charts[on].struck[r.ID]
}

// KeyFor gives the key that stands for the patient or the bag that has a key.
func (a Amendments) KeyFor(entityType, key string) string {
	if chart := a.charts[event.Entity{Type: entityType, Key: key}]; chart != nil {
		return chart.key
	}
	return key
}

// MovedTo gives the keys that splits took records to.
func (a Amendments) MovedTo() iter.Seq[string] { return maps.Values(a.moved) }

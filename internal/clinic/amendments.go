package clinic

import (
	"cmp"
	"iter"
	"maps"

	"lifeboat/internal/event"
)

// AmendingKinds are the records that change what else counts on a chart, or that say which bag a label is.
var AmendingKinds = append([]string{KindCorrection, KindMerge, KindSplit}, custodyKinds...)

// Amendments says what counts on each chart, to a reader of the whole history who cannot fold every one in full.
type Amendments struct {
	charts   map[event.Entity]*amended // by the type that was meant, and the key as it was written
	moved    map[event.ID]string       // the key that a split gave each record
	followed map[event.ID]string       // and the key of each correction that went with one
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
	a := Amendments{charts: map[event.Entity]*amended{}, moved: map[event.ID]string{}, followed: map[event.ID]string{}}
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
	maps.Copy(a.moved, f.all.moves())
	for _, r := range f.all {
		if r.refiled != "" {
			a.followed[r.ID] = r.refiled
		}
	}
}

// Amend marks a record as its chart has it: struck or not, and on the patient that a split gave it to.
func (a Amendments) Amend(r *Record) {
	switch {
	case len(a.moved) == 0:
	case r.movable():
		r.refileTo(a.moved[r.ID])
	default:
		r.refileTo(cmp.Or(a.followed[r.ID], a.moved[r.subject()]))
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

package clinic

import (
	"slices"

	"lifeboat/internal/census"
	"lifeboat/internal/event"
)

// Care tells a server which charts are in use, and what of each the phones need.
type Care struct{}

// NewJudge implements census.Care.
func (Care) NewJudge() census.Judge { return &judge{} }

// Kinship implements census.Care. Phones store hashes of what it gives, so a change to it needs a new kind of volume
// in the directory.
func (Care) Kinship(entity event.Entity) event.Entity {
	shared, _ := kinship(entity)
	return shared
}

// Routine implements census.Care.
func (Care) Routine(kind string) bool {
	return slices.Contains([]string{KindVitals, KindNote, KindDose, KindOrder, KindTriage, KindSurgery, KindAllergy}, KindOf(kind))
}

// Attachment implements census.Care.
func (Care) Attachment(kind string) bool {
	_, known := knownKinds[KindOf(kind)]
	return !known || KindOf(kind) == KindNote
}

type judge struct{ index Index }

func (j *judge) Meet(entity event.Entity) { j.index.Add(entity) }

// Use takes a patient in care to be in use, and a unit that is in stock or has an open alert. So is every chart that
// must be read with theirs. The alerts of a patient who has left do not count, or the list would grow for ever.
func (j *judge) Use(entity event.Entity, history census.History) (census.Use, error) {
	site := Site{Read: history.Read, Kin: j.index.Kin, Ward: history.Ward, Staffed: Among(history.Wards)}
	switch TypeOf(entity) {
	case PatientType:
		return site.useOfPatient(entity.Key)
	case UnitType:
		return site.useOfUnit(entity.Key)
	}
	return census.Use{}, nil
}

func (s Site) useOfPatient(key string) (use census.Use, err error) {
	transfused := map[event.ID][]event.Entity{}
	read := s.Read
	s.Read = func(entity event.Entity) ([]event.Entry, error) {
		entries, err := read(entity)
		for i := range entries {
			if e := &entries[i]; len(e.Entities) > 1 && KindOf(e.Kind) == KindTransfusion {
				transfused[e.ID] = slices.DeleteFunc(slices.Clone(e.Entities), func(e event.Entity) bool { return TypeOf(e) != UnitType })
			}
		}
		return entries, err
	}
	family, err := s.FamilyInCare(key)
	var unsuited []event.Entity
	for _, sum := range family {
		if sum.InCare() {
			use.Charts = sum.Chains
			use.Wards = append(use.Wards, sum.wards()...)
		}
		for _, alert := range sum.Alerts {
			if alert.Kind == AlertMismatch && !alert.Acknowledged {
				unsuited = append(unsuited, transfused[alert.Events[0]]...)
			}
		}
	}
	if len(use.Charts) == 0 {
		return use, err
	}
	for _, unit := range unsuited {
		use.Charts = slices.Concat(use.Charts, s.Kin(unit))
	}
	return use, err
}

func (s Site) useOfUnit(key string) (use census.Use, err error) {
	units, err := s.Donation(key)
	for _, u := range units {
		if u.InStock() || anyOpen(u.Alerts) {
			use.Charts = u.Chains
		}
	}
	return use, err
}

// InStock reports whether the unit can still be given, whether or not it is in the cold store.
func (u *Unit) InStock() bool { return u.Fate == FateInStock || u.Fate == FateOut }

func anyOpen(alerts []Alert) bool {
	return slices.ContainsFunc(alerts, func(a Alert) bool { return !a.Acknowledged })
}

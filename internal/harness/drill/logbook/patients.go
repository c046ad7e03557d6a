package logbook

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// A Patient is someone whom a write has named.
type Patient struct {
	Entity     event.Entity
	Ward       string // the last that a write named
	Discharged bool
	Registered event.ID // their first registration that the book was told of
	Changed    event.ID // the write that last admitted, moved or discharged them
	Since      float64  // when that was due
}

// patientOf notes what a line says of its patient's stay, and returns the patient's place, or 0 if it names none.
func (b *Book) patientOf(id event.ID, e workload.Event) int32 {
	named := slices.IndexFunc(e.Write.Entities, func(entity event.Entity) bool { return entity.Type == record.PatientType })
	if named < 0 {
		return 0
	}
	entity := e.Write.Entities[named]
	if b.patients[entity] == 0 {
		b.Patients = append(b.Patients, Patient{Entity: entity, Since: -Never})
		b.patients[entity] = int32(len(b.Patients))
	}
	p := &b.Patients[b.patients[entity]-1]
	changesStay := e.Write.Kind == record.KindDischarge || e.Write.Kind == record.KindRegister || e.Write.Kind == record.KindMove
	if changesStay && e.T >= p.Since { // a history's writes come grouped by phone, and not in order of time
		p.Discharged = e.Write.Kind == record.KindDischarge
		p.Changed, p.Since = id, e.T
	}
	if e.Write.Kind == record.KindRegister && p.Registered == (event.ID{}) {
		p.Registered = id
	}
	if changesStay && (e.T >= p.Since || p.Ward == "") {
		p.Ward = cmp.Or(gjson.GetBytes(e.Write.Body, "ward").String(), p.Ward)
	}
	return b.patients[entity]
}

// Patient is what is known of one. It is zero if no write has named them.
func (b *Book) Patient(entity event.Entity) Patient {
	b.mu.Lock()
	defer b.mu.Unlock()
	if place := b.patients[entity]; place != 0 {
		return b.Patients[place-1]
	}
	return Patient{}
}

// AllPatients gives everyone so far.
func (b *Book) AllPatients() []Patient {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.Patients)
}

// InCareByWard gives the patients who have not been discharged.
func (b *Book) InCareByWard() map[string][]Patient {
	b.mu.Lock()
	defer b.mu.Unlock()
	wards := map[string][]Patient{}
	for _, p := range b.Patients {
		if !p.Discharged {
			wards[p.Ward] = append(wards[p.Ward], p)
		}
	}
	return wards
}

// InCare gives, for each patient who has not been discharged, their essential writes and those due since a time.
func (b *Book) InCare(since float64) map[event.Entity][]event.ID {
	charts := map[event.Entity][]event.ID{}
	b.Each(func(boot *Boot) {
		for i, w := range boot.Writes {
			if w.Patient == 0 || w.Large || !w.Essential && w.Due < since {
				continue
			}
			if p := &b.Patients[w.Patient-1]; !p.Discharged {
				charts[p.Entity] = append(charts[p.Entity], boot.ID(i))
			}
		}
	})
	return charts
}

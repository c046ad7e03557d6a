package logbook

import (
	"sort"

	"lifeboat/internal/model/event"
)

// A Care is a dose or an essential record of a patient: what a ward's screens must have.
type Care struct {
	ID      event.ID
	Phone   int // its author
	Patient event.Entity
	Due     float64
}

func (w *Write) isCare() bool { return w.Patient != 0 && (w.Essential || w.Dose) }

// CareBetween gives the care that was due from one time up to another. Of a discharged patient it has only the discharge.
func (b *Book) CareBetween(from, to float64) (care []Care) {
	b.Each(func(boot *Boot) {
		for i := boot.firstDue(from); i < len(boot.Writes) && boot.Writes[i].Due < to; i++ {
			w := &boot.Writes[i]
			if !w.isCare() {
				continue
			}
			if p := &b.Patients[w.Patient-1]; !p.Discharged || p.Changed == boot.ID(i) {
				care = append(care, Care{ID: boot.ID(i), Phone: boot.Phone, Patient: p.Entity, Due: w.Due})
			}
		}
	})
	return care
}

// An Attendance is a phone and a patient on whose chart it has written.
type Attendance struct {
	Phone   int
	Patient event.Entity
}

// NoteActivity takes the writes that were due from one time up to another. It raises the time at which each phone last wrote
// anything, and that of each attendance on a patient who is in care.
func (b *Book) NoteActivity(from, to float64, wrote map[int]float64, attended map[Attendance]float64) {
	b.Each(func(boot *Boot) {
		for i := boot.firstDue(from); i < len(boot.Writes) && boot.Writes[i].Due < to; i++ {
			w := &boot.Writes[i]
			raise(wrote, boot.Phone, w.Due)
			if w.Patient != 0 && !b.Patients[w.Patient-1].Discharged {
				raise(attended, Attendance{boot.Phone, b.Patients[w.Patient-1].Entity}, w.Due)
			}
		}
	})
}

func raise[K comparable](times map[K]float64, key K, t float64) {
	if last, known := times[key]; !known || t > last {
		times[key] = t
	}
}

// firstDue is the place of the boot's first write that was due at some time or later.
func (b *Boot) firstDue(t float64) int {
	return sort.Search(len(b.Writes), func(i int) bool { return b.Writes[i].Due >= t })
}

// TextBetween names the writes that were due from one time up to another, but for pictures and other large ones.
func (b *Book) TextBetween(from, to float64) (ids []event.ID) {
	b.Each(func(boot *Boot) {
		for i := boot.firstDue(from); i < len(boot.Writes) && boot.Writes[i].Due < to; i++ {
			if w := &boot.Writes[i]; !w.Picture && !w.Large {
				ids = append(ids, boot.ID(i))
			}
		}
	})
	return ids
}

// WritesOn names every write about each of some patients.
func (b *Book) WritesOn(patients []event.Entity) map[event.Entity][]event.ID {
	writes := map[event.Entity][]event.ID{}
	if len(patients) == 0 {
		return writes
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	wanted := make([]bool, len(b.Patients)+1)
	for _, patient := range patients {
		wanted[b.patients[patient]] = true
	}
	for _, boot := range b.Boots {
		for i := range boot.Writes {
			if place := boot.Writes[i].Patient; place != 0 && wanted[place] {
				patient := b.Patients[place-1].Entity
				writes[patient] = append(writes[patient], boot.ID(i))
			}
		}
	}
	return writes
}

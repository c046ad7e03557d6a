package logbook

import "lifeboat/internal/model/event"

// A Viewer is a phone that a write should reach while there is no server.
type Viewer interface {
	// SeenAt is when a write that was due at some time came to be on the phone's screens, or when the phone stopped being
	// open without it. It is the due time itself if the phone was not open then, and Never if it is still waiting.
	SeenAt(id event.ID, due float64) float64
}

// SeenWaits times each dose or essential record of a patient that was due from one time to another on an awake phone, until
// every viewer of the patient's ward had it. One that some viewer never had waited until it was stamped, or else until end.
func (b *Book) SeenWaits(from, to, end float64, viewers map[string]map[int]Viewer) (waits Waits) {
	b.Each(func(boot *Boot) {
		for i, w := range boot.Writes {
			if w.Due < from || w.Due >= to || b.asleep[w.Line] || w.Patient == 0 || !w.Essential && !w.Dose {
				continue
			}
			seen := w.Due
			for phone, viewer := range viewers[b.Patients[w.Patient-1].Ward] {
				if phone != boot.Phone {
					seen = max(seen, viewer.SeenAt(boot.ID(i), w.Due))
				}
			}
			if len(viewers[b.Patients[w.Patient-1].Ward]) > 0 {
				waits = append(waits, min(seen, w.Stamped, end)-w.Due)
			}
		}
	})
	return waits
}

// Wards gives the patients who are in care, by ward.
func (b *Book) Wards() map[string][]event.Entity {
	b.mu.Lock()
	defer b.mu.Unlock()
	wards := map[string][]event.Entity{}
	for _, p := range b.Patients {
		if !p.Discharged {
			wards[p.Ward] = append(wards[p.Ward], p.Entity)
		}
	}
	return wards
}

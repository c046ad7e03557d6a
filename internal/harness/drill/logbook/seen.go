package logbook

import "lifeboat/internal/model/event"

// A Viewer is a phone that its ward's care should reach.
type Viewer interface {
	// SeenAt is when a write that was due at some time came to be on the phone's charts, or when the phone stopped being
	// open without it. It is the due time itself if the phone was not open then, and Never if it is still waiting.
	SeenAt(id event.ID, due float64) float64
}

// Viewers is the phones of each ward, by number.
type Viewers map[string]map[int]Viewer

// A Sighting is when a record of care was due, when its whole ward had it, and when it was stamped. The last two may be Never.
type Sighting struct{ Due, Seen, Stamped float64 }

// Sightings has each dose or essential record of a patient that was due from one time up to another on an awake phone.
func (b *Book) Sightings(from, to float64, viewers Viewers) (all []Sighting) {
	b.Each(func(boot *Boot) {
		for i := boot.firstDue(from); i < len(boot.Writes) && boot.Writes[i].Due < to; i++ {
			w := &boot.Writes[i]
			if b.asleep[w.Line] || !w.isCare() {
				continue
			}
			ward := viewers[b.Patients[w.Patient-1].Ward]
			seen := w.Due
			for phone, viewer := range ward {
				if phone != boot.Phone {
					seen = max(seen, viewer.SeenAt(boot.ID(i), w.Due))
				}
			}
			if len(ward) > 0 {
				all = append(all, Sighting{Due: w.Due, Seen: seen, Stamped: w.Stamped})
			}
		}
	})
	return all
}

// SeenWaits times those records until every viewer of the patient's ward had them. One that some viewer never had waited until end.
func (b *Book) SeenWaits(from, to, end float64, viewers Viewers) (waits Waits) {
	for _, s := range b.Sightings(from, to, viewers) {
		waits = append(waits, min(s.Seen, end)-s.Due)
	}
	return waits
}

// OutageSeenWaits is SeenWaits for a time with no server. A wait also ends once a server has stamped the record.
func (b *Book) OutageSeenWaits(from, to, end float64, viewers Viewers) (waits Waits) {
	for _, s := range b.Sightings(from, to, viewers) {
		waits = append(waits, min(s.Seen, s.Stamped, end)-s.Due)
	}
	return waits
}

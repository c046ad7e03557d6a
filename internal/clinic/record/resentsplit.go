package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// resentDoses follows the FHIR doses that have several versions from split to split. A split names the version that staff
// were shown, and any that it left behind would count as a dose.
type resentDoses struct {
	versions map[event.ID]History
	bands    map[event.ID]string // where each version is by now
	merged   Links
}

func (h History) resentDoses() *resentDoses {
	d := &resentDoses{versions: map[event.ID]History{}, bands: map[event.ID]string{}}
	for _, versions := range h.DoseVersions() {
		for _, r := range versions {
			d.versions[r.ID], d.bands[r.ID] = versions, KeyOf(r.WrittenKey(PatientType))
		}
	}
	for _, merge := range h.Of(KindMerge) {
		d.merged.Add(merge)
	}
	return d
}

// move gives the records that a split names, with their other versions on the same chart. A later withdrawal stays, since
// its system may mean only that this patient never had the dose.
func (d *resentDoses) move(named []event.ID, into string) []event.ID {
	ids, done := slices.Clone(named), map[event.ID]bool{}
	for _, id := range named {
		if done[id] {
			continue
		}
		chart, later := d.merged.Survivor(d.bands[id]), false
		for _, r := range d.versions[id] {
			if !done[r.ID] && d.merged.Survivor(d.bands[r.ID]) == chart && (!later || !r.NotDone()) {
				ids, done[r.ID], d.bands[r.ID] = append(ids, r.ID), true, KeyOf(into)
			}
			later = later || r.ID == id
		}
	}
	return ids
}

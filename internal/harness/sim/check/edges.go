package check

import (
	"slices"

	"lifeboat/internal/model/event"
)

// afterWhatWasNamed checks that each event follows those that its edges name.
func (r *Record) afterWhatWasNamed(history []event.Entry, place map[*write]int) error {
	for i := range history {
		w := r.writes[history[i].ID]
		for id := range w.Fields.Edges() {
			if j, present := place[r.writes[id]]; present && j > i {
				return finding(ErrReordered, "%s comes before %s, which it names", w, r.writes[id])
			}
		}
	}
	return nil
}

// neededBefore reports whether a write truly led, by edges and by its phones' order, to one with a stamp before the given one.
// As in overtaken, a phone's order is that in which its writes were truly made, on whichever of its disks.
func (r *Record) neededBefore(w *write, at event.Position) bool {
	led := map[*write]bool{w: true}
	ledPhones := map[event.PhoneID]bool{w.ID.Phone: true}
	for _, later := range r.order[w.number+1:] {
		depends := later.author != nil && ledPhones[later.ID.Phone]
		for id := range later.Fields.Edges() {
			depends = depends || led[r.writes[id]]
		}
		led[later], ledPhones[later.ID.Phone] = depends, depends
		if depends && slices.ContainsFunc(later.stamps, func(p event.Position) bool { return p.Before(at) }) {
			return true
		}
	}
	return false
}

// ListsWhatIsNamed checks that every write which a history names is in it, or among its holes, or is listed in another way.
func (r *Record) ListsWhatIsNamed(history []event.Entry, holes []Hole, listed []event.ID) error {
	known := slices.Clone(listed)
	for i := range history {
		known = append(known, history[i].ID)
	}
	for _, h := range holes {
		known = append(known, h.ID)
	}
	for i := range history {
		for id := range history[i].Fields.Edges() {
			if !slices.Contains(known, id) {
				return finding(ErrHidden, "%s names %s, which is absent and is not listed", r.writes[history[i].ID], r.writes[id])
			}
		}
	}
	return nil
}

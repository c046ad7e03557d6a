package check

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// HasAll checks that the disk has the body of every entry of a history.
func (d *Disk) HasAll(history []event.Entry) error {
	for i := range history {
		if w := d.record.writes[history[i].ID]; w != nil && history[i].Body != nil && !d.holdsOutside(w, nil) {
			return finding(ErrLost, "%s is to keep everything, and lacks %s", d.Name, w)
		}
	}
	return nil
}

// NamesWhatItHolds checks that the phone's last write says it had seen each entry of a term that the phone holds of its
// charts, unless it names as many stretches as an event may. A picture may be held for safekeeping, without the entries round it.
func (d *Disk) NamesWhatItHolds(term event.Term) error {
	last := d.latest
	if len(last.Seen.All) >= event.MaxSeenSpans {
		return nil
	}
	var err error
	for _, key := range slices.Sorted(maps.Keys(d.runs)) {
		d.eachBody(d.runs[key], func(other *write, at event.Position) {
			named := last.Seen.All.Has(at) || last.Seen.Essential.Has(at) || other.Detached()
			if err == nil && at.Term == term && !named && other.ID.Phone != last.ID.Phone && shareEntity(&last.Event, &other.Event) {
				err = finding(ErrHidden, "%s says that its author had not seen %s, which %s holds", last, other, d.Name)
			}
		})
	}
	return err
}

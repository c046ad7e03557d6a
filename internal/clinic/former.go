package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A record that was imported over a lost page is at the end of the history. A chart takes it where it first was.

func (r *Record) place() event.Position {
	if r.entry == nil {
		return r.Position
	}
	return r.entry.FirstPlace()
}

func (r *Record) returned() bool { return r.place() != r.Position }

// inFormerPlaces moves each such record of a chain back.
func (h history) inFormerPlaces() history {
	if !slices.ContainsFunc(h, (*Record).returned) {
		return h
	}
	var returned, others history
	for _, r := range h {
		if r.returned() {
			returned = append(returned, r)
		} else {
			others = append(others, r)
		}
	}
	slices.SortFunc(returned, func(a, b *Record) int { return a.place().Compare(b.place()) })
	return weave(others, returned)
}

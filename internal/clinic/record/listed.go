package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// listed is where a stamped record is in the site's history. One that was stamped after a later event of its phone
// goes before that event.
func (r *Record) listed() event.Place {
	switch {
	case r.ahead != nil:
		return *r.ahead
	case r.Entry != nil:
		return r.Entry.Listed()
	}
	return event.PlaceAt(r.Place())
}

// noteListing has a chain's records keep their order when it is woven with others. An app is told the order of each
// chain, but not where each record is among the whole site's.
func (h History) noteListing() {
	var next *Record
	for _, r := range slices.Backward(h) {
		if r.Position.Seq == 0 {
			continue
		}
		if next != nil && next.listed().Compare(r.listed()) < 0 {
			r.ahead = new(next.listed().JustBefore())
		}
		next = r
	}
}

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

// noteLinks lists a late record before the first of its phone's next boot, where that is on another of a chart's chains.
// Release 0.6.0 did not tell apps where such a record goes.
func noteLinks(chains []History) {
	next := map[event.ID]*Record{} // by the boot that it follows
	for _, h := range chains {
		for _, r := range h {
			boot := r.Entry.After.OfBoot()
			linked := r.Position.Seq != 0 && !r.ByOutsider() && boot.Phone == r.ID.Phone
			if linked && (next[boot] == nil || r.ListedBefore(next[boot])) {
				next[boot] = r
			}
		}
	}
	for range len(next) { // a move can take the boot before along with it
		moved := false
		for _, h := range chains {
			moved = h.moveBefore(next) || moved
		}
		if !moved {
			return
		}
	}
}

func (h History) moveBefore(next map[event.ID]*Record) (moved bool) {
	for _, r := range h {
		first := next[r.ID.OfBoot()]
		if first != nil && r.Position.Seq != 0 && r.ID.Counter <= first.Entry.After.Counter && first.listed().Compare(r.listed()) < 0 {
			r.ahead, moved = new(first.listed().JustBefore()), true
		}
	}
	if moved {
		h.noteListing()
	}
	return moved
}

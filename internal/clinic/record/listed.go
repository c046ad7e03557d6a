package record

import (
	"cmp"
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

// noteLinks has a chart's chains follow the links that lead from one to another. An app has ordered each chain alone, and
// release 0.6.0 did not tell it where a late record goes.
func noteLinks(chains []History) {
	stamped := slices.DeleteFunc(slices.Concat(chains...), func(r *Record) bool { return r.Position.Seq == 0 })
	if len(stamped) == 0 || stamped[0].relink == nil {
		return
	}
	entries := make([]*event.Entry, len(stamped))
	for range chains { // a record that moves takes the earlier ones of its chain along, and those have links too
		slices.SortStableFunc(stamped, func(a, b *Record) int { return cmp.Or(a.listed().Compare(b.listed()), a.Position.Compare(b.Position)) })
		for i, r := range stamped {
			entries[i] = r.Entry
		}
		var relinked History
		for _, i := range stamped[0].relink(entries) {
			relinked = append(relinked, stamped[i])
		}
		if relinked == nil {
			return
		}
		relinked.noteListing()
		for _, h := range chains {
			h.noteListing()
		}
	}
}

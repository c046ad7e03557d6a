package chartcache

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Unmet gives the positions, among so many of the list's last, that have not been read and may have care of a chart.
func (c *Cache) Unmet(entity event.Entity, most int) event.Spans {
	var since event.Position
	if !c.MayHavePast(entity) {
		if since = c.Card(entity).Vouched; !c.LacksCare(entity) {
			return nil
		}
	}
	return after(lastOf(c.list.Header.Held, most), since).Minus(c.read.Held.Whole)
}

// lastOf gives up to so many of the last of some positions.
func lastOf(set event.Spans, most int) event.Spans {
	for _, s := range slices.Backward(set) {
		if s.Len() >= most {
			return after(set, event.Position{Term: s.Term, Seq: s.To - uint32(most)})
		}
		most -= s.Len()
	}
	return set
}

package chartcache

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Unmet gives up to so many positions that have not been read, and may have care of a chart. They are the newest such, so a
// caller that has read them is given older ones, until the chart's tally shows that it has all its care.
//
// That search goes back only through what the phone's syncs have skipped, and among the list's last positions. To look
// further, or for a past that no tally can show to be complete, could take the site's whole history.
func (c *Cache) Unmet(entity event.Entity, most int) event.Spans {
	listed, read := c.list.Header.Held, c.read.Held.Whole
	searched := lastOf(listed, most)
	switch {
	case c.MayHavePast(entity):
		return searched.Minus(read)
	case !c.LacksCare(entity):
		return nil
	case len(read) > 0:
		searched = searched.Union(after(listed, read[0].First()))
	}
	return lastOf(after(searched, c.Card(entity).Vouched).Minus(read), most)
}

// StampsBetween gives the unread positions at which some unstamped records of a chart may have seen one another. It looks only
// among the last so many that any had seen, and only for the stamp of a record that a server may have saved.
func (c *Cache) StampsBetween(chains []event.Entity, records []event.ID, most int) event.Spans {
	var byAny event.Spans
	var least *event.Position
	for _, chain := range chains {
		stamps := c.stamps(chain)
		for i := len(stamps) - 1; i >= 0 && stamps[i].Position.Seq == 0; i-- {
			e := &stamps[i]
			if !slices.Contains(records, e.ID) {
				continue
			}
			byAny = byAny.Union(e.Seen.All).Union(e.Seen.Essential)
			mayBeSaved := !e.Fields.WrittenWhile(event.NoServer) || e.Time <= c.asOf
			if last := e.Seen.Last(); mayBeSaved && (least == nil || last.Before(*least)) {
				least = &last
			}
		}
	}
	if least == nil {
		return nil
	}
	return lastOf(after(byAny, *least), most).Minus(c.read.Held.Whole)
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

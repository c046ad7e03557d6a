package order

import "lifeboat/internal/model/event"

// A sighting is what plainlyInOrder has met of one boot.
type sighting struct {
	since   int    // the first entry that is of the boot, or names it, counted from 1
	last    int    // the last that is of it, or zero
	reached uint32 // the highest counter that has been met or named
}

// plainlyInOrder reports whether some entries are a history as they stand, as nearly every chart's are. It needs no Index,
// and is false wherever only one could tell.
func plainlyInOrder(entries []event.Entry) bool {
	boots := make(map[event.ID]sighting, min(len(entries), 64))
	meet := func(id event.ID, n int) sighting {
		b, met := boots[id.OfBoot()]
		if !met {
			b.since = n
		}
		return b
	}
	var linked []*event.Entry
	var last event.Position
	for i := range entries {
		e, n := &entries[i], i+1
		own := meet(e.ID, n)
		if !last.Before(e.Position) || e.Position.Seq == 0 || e.ID.Counter <= own.reached || hasNotedPlace(e) {
			return false
		}
		last, own.last, own.reached = e.Position, n, e.ID.Counter
		boots[e.ID.OfBoot()] = own
		if e.ID.Phone != 0 && e.After.Counter != 0 {
			linked = append(linked, e)
		}
		for _, c := range Causes(&e.Event) {
			if c.Later != e.ID || c.Earlier.OfBoot() == e.ID.OfBoot() {
				return false
			}
			named := meet(c.Earlier, n)
			named.reached = max(named.reached, c.Earlier.Counter)
			boots[c.Earlier.OfBoot()] = named
		}
	}
	for _, e := range linked {
		if boots[e.After.OfBoot()].last >= boots[e.ID.OfBoot()].since {
			return false
		}
	}
	return true
}

func hasNotedPlace(e *event.Entry) bool {
	_, overtaken := e.Overtaken()
	_, imported := e.ImportedPlace()
	return overtaken || imported
}

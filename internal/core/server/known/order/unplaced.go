package order

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A looseLine is one whose link is missing. Positions cannot say where it belongs, since any stamp may be a second one
// whose first is missing too. So it is in doubt, unless it is listed after all that its phone's other lines have.
type looseLine struct {
	boots  []event.ID       // the first is the one with no link
	firsts []event.Position // the stamp of each boot's lowest counter, which is listed before the rest of that boot
	until  event.Position   // the end of the doubt
}

func (l looseLine) equal(other looseLine) bool {
	return l.until == other.until && slices.Equal(l.boots, other.boots) && slices.Equal(l.firsts, other.firsts)
}

// looseAmong takes a phone's lines, with the latest first.
func looseAmong(lines []*line) (loose []looseLine) {
	for i, l := range lines {
		if len(lines) == 1 || l.boots[0].beginsDisk() {
			continue
		}
		found := looseLine{until: lines[max(i, 1)].last}
		for _, b := range l.boots {
			found.boots = append(found.boots, b.id)
			if len(b.stretches) > 0 {
				found.firsts = append(found.firsts, b.stretches[0].Span.First())
			}
		}
		loose = append(loose, found)
	}
	return loose
}

// findUnplaced comes last, since a colleague's edge can pull a line ahead of others that its stamps follow.
func (o *Order) findUnplaced(phones map[event.PhoneID]exceptions) {
	o.Unplaced, o.roots = map[event.ID]event.Position{}, map[event.ID]uint64{}
	for _, found := range phones {
		for _, l := range found.loose {
			listedEarly := func(at event.Position) bool { return !l.until.Before(o.Place(at).Position) }
			if !slices.ContainsFunc(l.firsts, listedEarly) {
				continue
			}
			for _, boot := range l.boots {
				o.Unplaced[boot], o.roots[boot] = l.until, l.boots[0].Boot
			}
		}
	}
}

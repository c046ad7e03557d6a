package api

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A snapshot lends a chart the essential entries whose pages have not come. They are in no chain, so a timeline that is
// sent as its chains are read again must have them put back.

// lentAmong is those of a chart's entries that are not its chain's own.
func lentAmong(all, own []event.Entry) (lent []event.Entry) {
	isOwn := make(map[event.Position]bool, len(own))
	for i := range own {
		isOwn[own[i].Position] = true
	}
	for _, e := range all {
		if !isOwn[e.Position] {
			lent = append(lent, e)
		}
	}
	return lent
}

// withLent makes a reading of a chain show some lent entries too, each in its place. The thinner must keep nothing.
func withLent(read func(event.Thinner) error, lent []event.Entry) func(event.Thinner) error {
	return func(show event.Thinner) error {
		rest := lent
		err := read(func(entries []event.Entry) []event.Entry {
			var merged []event.Entry
			for _, e := range entries {
				for ; len(rest) > 0 && !e.Position.Before(rest[0].Position); rest = rest[1:] {
					if rest[0].Position != e.Position { // the first reading may have dropped the chain's own
						merged = append(merged, rest[0])
					}
				}
				merged = append(merged, e)
			}
			show(merged)
			return entries[:0]
		})
		if err == nil {
			show(slices.Clone(rest))
		}
		return err
	}
}

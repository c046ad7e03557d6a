package chartcache

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Skips reports whether an entity's chain lacks a number, which shows that some entry is not even known by name.
// Numbers beyond the list's show no such thing if the chart has a record for each that only awaits its stamp.
//
// A chain can lack one for good, where a rejected record lies between accepted ones or an import had a gap that has since been
// filled. The server's list then lacks it too, though the server has every position of that term.
func (c *Cache) Skips(entity event.Entity) bool { return c.skipsAny(entity, c.Skipped(entity)) }

// SkipsCare is Skips, but false if those entries are known to add no care. See LacksCare.
func (c *Cache) SkipsCare(entity event.Entity) bool {
	return c.skipsAny(entity, c.Skipped(entity).Minus(c.Card(entity).covered.Held))
}

func (c *Cache) skipsAny(entity event.Entity, skipped event.Spans) bool {
	if len(skipped) == 0 {
		return false
	}
	held := c.list.Header.Held
	missing := held.FromStart().Minus(held).Minus(c.void)
	if slices.ContainsFunc(skipped, func(s event.Span) bool { return len(missing.OfTerm(s.Term)) > 0 }) {
		return true
	}
	line, _ := c.list.Find(entity)
	skipped = skipped.Minus(line.Tally.Skipped())
	return len(skipped.Intersect(line.Tally.Unbroken())) > 0 || skipped.Len() > c.awaitingStamps(entity)
}

// awaitingStamps counts a chart's unstamped records that were written before its newest stamp. A phone is sent its share of
// the newest runs ahead of its sync, so it can have that stamp and not yet theirs. If the server dies then, it stays so.
func (c *Cache) awaitingStamps(entity event.Entity) (n int) {
	const clocksAgreeWithin = 2 // in seconds, as Stamped is
	var newest int64
	stamps := c.stamps(entity)
	for i := range stamps { // those with no stamp come last
		if e := &stamps[i]; e.Position.Seq != 0 {
			newest = e.Stamped
		} else if e.Time/1000 <= newest+clocksAgreeWithin {
			n++
		}
	}
	return n
}

// Skipped is the numbers that an entity's chain lacks, for whatever reason.
func (c *Cache) Skipped(entity event.Entity) event.Spans {
	return c.Card(entity).Tally.With(c.inventoryOf(entity).stamps).Skipped()
}

package chartcache

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A summary omits a finished order together with the stop or the dose that ended it. The phone may have that order all the
// same, from an earlier summary or from a page, and alone it would read as open. So the cache notes what each summary omits.

// noteOmitted follows the filing of the server's answer. A summary is sent with all of its orders: see HaveFor.
func (c *Cache) noteOmitted(chart phone.Chart) {
	var omitted event.Spans
	if isSummary(chart.Entity, chart.Recent) {
		sent := numbers(chart.Entity, chart.Entries)
		omitted = c.read.Omitted[chart.Entity].Union(chart.Tally.Held).Minus(sent)
		c.mayRereadAgain(chart.Entity)
	}
	c.read.Omitted = noted(c.read.Omitted, chart.Entity, omitted)
}

// noteDropped follows the cache's own cutting of a chart to a summary.
func (c *Cache) noteDropped(entity event.Entity, dropped []event.Entry) {
	c.read.Omitted = noted(c.read.Omitted, entity, c.read.Omitted[entity].Union(numbers(entity, dropped)))
	if len(dropped) > 0 {
		c.mayRereadAgain(entity)
	}
}

// mayRereadAgain forgets a finished Reread of a chart, which has since lost some of what that brought.
func (c *Cache) mayRereadAgain(entity event.Entity) {
	if underWay := c.again.entities[entity]; !underWay {
		delete(c.again.entities, entity)
	}
}

// MayShowEndedOrder reports whether a summary has gained an order that is older than the list, and that it may have omitted
// under another number. Hubs keep a post for a while after a server has saved it, and a rebuild can stamp a write again.
func (c *Cache) MayShowEndedOrder(entity event.Entity) bool {
	omitted := c.read.Omitted[entity]
	if len(omitted) == 0 {
		return false
	}
	stamps, lastOmitted := c.stamps(entity), omitted[len(omitted)-1].Last()
	old := func(e event.Entry) bool {
		return e.Time < c.asOf && isOrder(e) && (e.Position.Seq == 0 || stampedLate(e) && lastOmitted.Before(census.Number(&e, entity)))
	}
	return slices.ContainsFunc(stamps, old) && len(omitted.Minus(census.TallyOf(entity, stamps).Held)) > 0
}

// stampedLate reports whether an entry waited so long for its stamp that what ended it may have an earlier one.
func stampedLate(e event.Entry) bool {
	const prompt = 10 * time.Second
	return time.UnixMilli(e.Time).Sub(time.Unix(e.Stamped, 0)).Abs() > prompt
}

// withoutEndedOrders takes out the orders that a summary omitted, unless all that it omitted after them is here too.
// One that was stamped late needs what came before it as well.
func (c *Cache) withoutEndedOrders(entity event.Entity, entries []event.Entry) []event.Entry {
	omitted := c.read.Omitted[entity]
	if len(omitted) == 0 {
		return entries
	}
	absent := omitted.Minus(census.TallyOf(entity, entries).Held)
	if len(absent) == 0 {
		return entries
	}
	last := absent[len(absent)-1].Last()
	return slices.DeleteFunc(entries, func(e event.Entry) bool {
		if e.Position.Seq == 0 || !isOrder(e) {
			return false
		}
		number := census.Number(&e, entity)
		return omitted.Has(number) && (number.Before(last) || stampedLate(e))
	})
}

func isOrder(e event.Entry) bool { return record.KindOf(e.Kind) == record.KindOrder }

// isSummary reports whether a request for so many recent entries gives one. Nothing of a unit's chart is left out.
func isSummary(entity event.Entity, recent int) bool { return recent == 0 && !isUnit(entity) }

// numbers is the places of some entries in an entity's chain.
func numbers(entity event.Entity, entries []event.Entry) event.Spans {
	byPosition := func(a, b event.Entry) int { return a.Position.Compare(b.Position) }
	return census.TallyOf(entity, slices.SortedFunc(slices.Values(entries), byPosition)).Held
}

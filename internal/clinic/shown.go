package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// This file picks the edges that a server needs, beyond those that the chart's own rules do.

// referredTo gives the records whose ids are in a draft's body. Only an edge tells a server that one of those is missing.
func referredTo(draft *record.Record, chart record.History) record.History {
	ids := []event.ID{drugs.OrderOf(draft), draft.Ref("stop"), draft.Ref("target"), draft.Ref("done"), draft.Ref("addendum_to")}
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool { return !slices.Contains(ids, r.ID) })
}

// latestUnstamped gives the records with no stamp that no other on the chart follows, in the chart's order. A write that
// names those is listed after all that its author was shown. Where staff take turns, that is one record.
func latestUnstamped(chart record.History) record.History {
	followed := map[event.ID]uint32{} // by boot, the last counter that some record follows
	follow := func(id event.ID, counter uint32) { followed[id.OfBoot()] = max(followed[id.OfBoot()], counter) }
	for _, r := range chart {
		follow(r.ID, r.ID.Counter-1)
		for id := range r.Entry.Fields.Edges() {
			follow(id, id.Counter)
		}
	}
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool {
		return r.Position.Seq != 0 || r.ID.Counter <= followed[r.ID.OfBoot()]
	})
}

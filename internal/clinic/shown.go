package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// This file picks the edges that a server needs, beyond those that the chart's own rules do.

// referredTo gives the records whose ids are in a draft's body. A server reads no bodies, so only an edge tells it that
// one of those is missing.
func referredTo(draft *record.Record, chart record.History) record.History {
	ids := []event.ID{drugs.OrderOf(draft), draft.Ref("stop"), draft.Ref("target"), draft.Ref("done"), draft.Ref("addendum_to")}
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool { return !slices.Contains(ids, r.ID) })
}

// latestUnstamped gives each boot's last record with no stamp, in the chart's order. A write that names those is listed after
// all that its author was shown, since each phone's records keep their order.
func latestUnstamped(chart record.History) record.History {
	last := map[event.ID]uint32{}
	for _, r := range chart {
		last[r.ID.OfBoot()] = max(last[r.ID.OfBoot()], r.ID.Counter)
	}
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool {
		return r.Position.Seq != 0 || r.ID.Counter != last[r.ID.OfBoot()]
	})
}

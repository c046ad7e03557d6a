package clinic

import (
	"slices"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// This file says which records a write depends on, beyond those that the chart's own rules weigh it against.

// Refers implements census.Care.
func (Care) Refers(kind string, body []byte) []event.ID {
	var id event.ID
	d := record.DescriptorOf(kind)
	for i := range d.Fields {
		if f := &d.Fields[i]; f.Type == kinds.Order {
			id = drugs.OrderOf(record.Draft(kind, body))
		} else if f.Type == kinds.Reference || f.Type == kinds.Identity {
			id = record.Draft(kind, body).Ref(f.Name)
		}
	}
	if id.Phone == 0 || id.Counter == 0 || id.Boot>>event.BootBits != 0 {
		return nil
	}
	return []event.ID{id}
}

// referredTo gives the records of a chart that a draft's body names.
func referredTo(draft *record.Record, chart record.History) record.History {
	ids := Care{}.Refers(draft.Kind, draft.Body)
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool { return !slices.Contains(ids, r.ID) })
}

// latestUnstamped gives the records with no stamp that no other on the chart follows, in the chart's order. A write that
// names those is listed after all that its author was shown. Where staff take turns, that is one record.
func latestUnstamped(chart record.History) record.History {
	followed := record.Precedents{}
	for _, r := range chart {
		followed.Add(r)
	}
	return slices.DeleteFunc(slices.Clone(chart), func(r *record.Record) bool { return r.Position.Seq != 0 || followed.Has(r) })
}

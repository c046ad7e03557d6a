package order

import "lifeboat/internal/model/event"

// Skipped visits, in no order, the first id and the last counter of each run of a phone's events that have no stamp, though
// a later counter or a link shows that they were written. Two runs may overlap.
func (x *Index) Skipped(visit func(first event.ID, last uint32)) {
	upTo := func(id event.ID) {
		next := id
		next.Counter = 1
		if b := x.boots[id.OfBoot()]; b != nil {
			for _, s := range b.stretches {
				if next.Counter < s.From {
					visit(next, min(s.From-1, id.Counter))
				}
				if s.To >= id.Counter {
					return
				}
				next.Counter = s.To + 1
			}
		}
		visit(next, id.Counter)
	}
	for id, b := range x.boots {
		if id.Counter = b.highest; id.Phone != 0 && id.Counter != 0 {
			upTo(id)
		}
		if b.after.Counter != 0 {
			upTo(b.after)
		}
	}
}

package order

import (
	"lifeboat/internal/event"
)

// StampedAfter is the events of a phone whose first stamp is in a term above the given one, in no order.
func (x *Index) StampedAfter(phone event.PhoneID, term event.Term) (ids []event.ID) {
	for _, b := range x.byPhone[phone] {
		if b.latest.Term <= term {
			continue
		}
		for _, c := range b.chunks {
			for i, at := range c.stamps {
				if at.Seq != 0 && at.Term > term {
					ids = append(ids, event.ID{Phone: phone, Boot: b.id.Boot, Counter: c.base + uint32(i)})
				}
			}
		}
	}
	return ids
}

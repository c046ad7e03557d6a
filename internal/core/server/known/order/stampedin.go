package order

import "lifeboat/internal/model/event"

// FirstStampedIn is the events of a phone whose first stamp is among some positions, in no order.
func (x *Index) FirstStampedIn(phone event.PhoneID, set event.Spans) (ids []event.ID) {
	if phone == 0 && len(set) > 0 {
		for boot, l := range x.lones {
			if set.Has(l.position()) {
				ids = append(ids, event.ID{Boot: boot, Counter: l.counter})
			}
		}
	}
	for _, b := range x.byPhone[phone] {
		for _, s := range b.stretches {
			if !set.Overlaps(s.Span) {
				continue
			}
			for counter, at := range b.stamps(s.From, s.To) {
				if set.Has(at) {
					ids = append(ids, event.ID{Phone: phone, Boot: b.id.Boot, Counter: counter})
				}
			}
		}
	}
	return ids
}

// RevisionOf rises whenever an event of a phone is given a stamp.
func (x *Index) RevisionOf(phone event.PhoneID) int { return x.added[phone] }

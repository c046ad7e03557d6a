package order

import "lifeboat/internal/model/event"

// FirstStampedIn is the events of a phone whose first stamp is among some positions, in no order.
func (x *Index) FirstStampedIn(phone event.PhoneID, set event.Spans) (ids []event.ID) {
	for _, b := range x.byPhone[phone] {
		if len(set) == 0 || b.latest.Before(set[0].First()) {
			continue
		}
		for counter, at := range b.stamps() {
			if set.Has(at) {
				ids = append(ids, event.ID{Phone: phone, Boot: b.id.Boot, Counter: counter})
			}
		}
	}
	return ids
}

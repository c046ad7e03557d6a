package phone

import "lifeboat/internal/model/event"

// newest is the id of the last write, in this boot or an earlier one. It is zero if there has been none.
func (o *outbox) newest() event.ID {
	last := o.next
	if last.Counter--; last.Counter == 0 {
		return o.link
	}
	return last
}

package phone

import (
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// A damaged record no longer says which write it was. A later write of its boot shows the hole by its counter, and one of
// the next boot by its link. So the newest write's id is also stored apart: the next boot links to it, and until then the
// phone tells each server that it is gone.

// newestKey has the trace of the newest write. It is Vital, so it outlives the part of the disk that has the write.
const newestKey = "px"

// saveNewest must follow the write's own record, so that only damage, and no power cut, leaves it without that.
func (o *outbox) saveNewest() {
	o.store.Put(newestKey, pack.Record(trace{Number: o.last.Number, ID: o.last.ID}))
}

// recallNewest follows the loading of the writes. Releases up to 0.8.0 stored no such trace.
func (o *outbox) recallNewest() {
	var newest trace
	if pack.Load(o.store, newestKey, &newest) == nil && newest.Number >= o.last.Number {
		o.last.Number, o.last.ID = newest.Number, newest.ID
	}
}

// lostNewest reports whether the disk has damaged the newest write before that was safe.
func (o *outbox) lostNewest() bool {
	id := o.last.ID
	return o.byID[id] == nil && id != o.released.ID && o.unreadable() == 0 && id.Phone == o.next.Phone
}

func (p *Phone) reportLostWrite() {
	if p.outbox.lostNewest() {
		p.send(&wire.LostWrite{ID: p.outbox.last.ID})
	}
}

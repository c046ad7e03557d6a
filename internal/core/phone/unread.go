package phone

import (
	"errors"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// UnreadWrites says what a file of the phone's lacks of its own writes, once Outbox has read them. It names those of the
// last boot that wrote, whose link shows any earlier ones. If the disk cannot say which was the newest, then unnamed is set.
func (p *Phone) UnreadWrites() (named stretch.Ranges, unnamed bool) {
	o := p.outbox
	for _, w := range o.suspended {
		named.Add(w.id)
	}
	var newest trace
	if pack.Load(o.store, newestKey, &newest) != nil || store.MayEndEarly(o.store) {
		return named, len(o.unread) > 0 || store.LostKeys(o.store) || o.hasDamagedWrite()
	}
	sound := len(o.unread) == 0 && len(o.store.Damage()) == 0
	for id := newest.ID; id.Phone == o.next.Phone && id.Counter > 0 && id != o.released.ID; id.Counter-- {
		if o.byID[id] == nil && !p.Saved(id, event.Position{}) {
			named.Add(id)
		}
		if sound { // any that is absent was refused, and has been dismissed
			break
		}
	}
	return named, false
}

// hasDamagedWrite is for a read-only store, which goes on listing a damaged record.
func (o *outbox) hasDamagedWrite() bool {
	for key := range o.store.List() {
		if _, isWrite := numberInKey(outboxPrefix, key); isWrite && len(o.store.Damage()) > 0 {
			if _, _, err := o.get(key); errors.Is(err, store.ErrDamaged) {
				return true
			}
		}
	}
	return false
}

package phone

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// dismissalKey marks a refused write as dismissed. It is too long to be taken for a write's own key.
func dismissalKey(id event.ID) string { return outboxPrefix + "dismissed " + id.String() }

// Dismiss is the user's word that a refused write has been dealt with. It stays on the phone, but no longer keeps
// the phone from retiring, and is then erased with the rest.
func (p *Phone) Dismiss(id event.ID) {
	if w := p.outbox.byID[id]; w != nil && w.State == event.Refused {
		w.Dismissed = true
		p.store.Put(dismissalKey(id), pack.Record(true))
	}
}

// dismissed is the refused writes that have been dismissed.
func (o *outbox) dismissed() (writes []*pending) {
	for w := range o.writes.within(func(s *section) bool { return s.count().refused > 0 }) {
		if w.State == event.Refused && w.Dismissed {
			writes = append(writes, w)
		}
	}
	return writes
}

// dropDismissed deletes them.
func (o *outbox) dropDismissed() {
	for _, w := range o.dismissed() {
		o.writes.remove(w)
		o.forget(w)
	}
}

package phone

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// dismissalKey marks a refused write as dismissed. It is too long to be taken for a write's own key.
func dismissalKey(id event.ID) string { return outboxPrefix + "dismissed " + id.String() }

// Dismiss is the user's word that a refused write has been dealt with. It stays on the phone, but no longer keeps
// the phone from retiring, and is then erased with the rest.
func (p *Phone) Dismiss(id event.ID) {
	if w := p.outbox.byID[id]; w != nil && w.state == event.Refused {
		w.dismissed = true
		p.store.Put(dismissalKey(id), pack.Record(true))
	}
}

// dismissed is the refused writes that have been dismissed.
func (o *outbox) dismissed() []*pending {
	return slices.DeleteFunc(o.writes.refused(), func(w *pending) bool { return !w.dismissed })
}

// dropDismissed deletes them.
func (o *outbox) dropDismissed() {
	for _, w := range o.dismissed() {
		o.writes.remove(w)
		o.untrack(w)
		o.erase(w)
	}
}

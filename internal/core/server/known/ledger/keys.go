package ledger

import "lifeboat/internal/model/event"

// OfKey is the events that were written under the same idempotency key as an outside write.
func (l *Ledger) OfKey(id event.ID) []event.ID { return l.stamps.OfBoot(id) }

// KeyCheck is the further bits of their key's hash that those events have, or zero.
func (l *Ledger) KeyCheck(id event.ID) uint64 { return l.stamps.KeyCheck(id) }

// SharedKeys stands for each idempotency key that has more than one event, by an id with no counter.
func (l *Ledger) SharedKeys() []event.ID { return l.stamps.SharedKeys() }

package ledger

import "lifeboat/internal/event"

// StampedAfter is the events of a phone whose first stamp is in a term above the given one, in no order.
func (l *Ledger) StampedAfter(phone event.PhoneID, term event.Term) []event.ID {
	return l.stamps.StampedAfter(phone, term)
}

package ledger

import "lifeboat/internal/model/event"

// FirstStampedIn is the events of a phone whose first stamp is among some positions, in no order.
func (l *Ledger) FirstStampedIn(phone event.PhoneID, set event.Spans) []event.ID {
	return l.stamps.FirstStampedIn(phone, set)
}

// RevisionOf rises whenever an event of a phone is given a stamp.
func (l *Ledger) RevisionOf(phone event.PhoneID) int { return l.stamps.RevisionOf(phone) }

package phone

import (
	"lifeboat/internal/event"
	"lifeboat/internal/roster"
	"lifeboat/internal/store"
)

// IDOf is the enrolment that a phone's store belongs to, and that its shares were made for. It needs no roster.
func IDOf(st store.Store) (event.PhoneID, error) {
	id, err := loadIdentity(st)
	if err != nil {
		return 0, err
	}
	return roster.IDOf(id.Secret.Key()), nil
}

package phone

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
)

// IDOf is the enrolment that a phone's store belongs to, and that its shares were made for. It needs no roster.
func IDOf(st store.Store) (event.PhoneID, error) {
	id, err := loadIdentity(st)
	if err != nil {
		return 0, err
	}
	return roster.IDOf(id.Secret.Key()), nil
}

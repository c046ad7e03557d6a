package phonehost

import (
	"errors"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/storage/store"
)

const (
	openTries = 20
	openPause = 250 * time.Millisecond
)

// OpenEngine is phone.Open for a disk whose reads may fail for a moment. If some writes of the outbox are still
// unreadable after five seconds it starts without them, since care must not wait. They stay for a later boot to send.
func OpenEngine(st store.Store, cfg phone.Config) (*phone.Phone, error) {
	for range openTries {
		engine, err := phone.Open(st, cfg)
		if !errors.Is(err, store.ErrUnreadable) {
			return engine, err
		}
		time.Sleep(openPause)
	}
	cfg.LeaveUnreadableWrites = true
	return phone.Open(st, cfg)
}

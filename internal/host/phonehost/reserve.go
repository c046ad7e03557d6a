package phonehost

import (
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// askReserveEvery is short beside the time that a phone takes to be sent as much as its reserve.
const askReserveEvery = time.Second

// keepReserve sets storage aside as the engine asks, and frees it when the store is refused a write.
// It runs beside the pump, since no record should wait for it.
func (h *Host) keepReserve(ctx context.Context) {
	ticker := time.NewTicker(askReserveEvery)
	defer ticker.Stop()
	var tried time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.refused:
			h.Do((*phone.Phone).StorageRefused)
			_ = h.cfg.Reserve(0) // this comes again for as long as the store is refused
		case <-ticker.C:
			if time.Since(tried) >= phone.WeighStorageEvery && h.tryReserve() {
				tried = time.Now()
			}
		}
	}
}

// tryReserve reports whether the engine wanted one.
func (h *Host) tryReserve() bool {
	h.mu.Lock()
	bytes := h.phone.ReserveWanted(h.cfg.Clock())
	h.mu.Unlock()
	if bytes == 0 {
		return false
	}
	err := h.cfg.Reserve(bytes)
	if err == nil && bytes > phone.ReserveBytes {
		if err = h.cfg.Reserve(0); err == nil {
			err = h.cfg.Reserve(phone.ReserveBytes)
		}
	}
	h.Do(func(p *phone.Phone, now clock.Now) { p.ReserveTried(now, bytes, err == nil) })
	return true
}

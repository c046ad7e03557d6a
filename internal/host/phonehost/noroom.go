package phonehost

import (
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// outOfRoom reports whether the engine will go on with a store that does not sync.
func (h *Host) outOfRoom() (goesOn bool) {
	h.Do(func(p *phone.Phone, _ clock.Now) { goesOn = p.OutOfRoom() })
	return goesOn
}

// pumpWithNoRoom lets the engine hand over what it had stored, and holds back all that it tells staff. It returns
// that once the store has synced, or false if the host was stopped first.
func (h *Host) pumpWithNoRoom(ctx context.Context, first step) (held step, synced bool) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	held.hold(first)
	h.carryOut(ctx, step{Output: phone.Output{Warnings: first.Warnings}, settlers: first.settlers})
	for {
		tick := false
		select {
		case <-ctx.Done():
			return step{}, false
		case <-h.input:
		case <-ticker.C:
			tick = true
		}
		s := h.drain(tick)
		held.hold(s)
		s.Notices = nil
		s.Charts = nil
		s.flushers = nil
		h.carryOut(ctx, s)
		if !tick {
			continue
		}
		if h.cfg.Store.Sync() == nil {
			h.Do(func(p *phone.Phone, _ clock.Now) { p.RoomAgain() })
			return held, true
		}
		h.refused.Raise()
	}
}

// hold adds the part of another step that must wait for the disk.
func (s *step) hold(other step) {
	s.Notices = append(s.Notices, other.Notices...)
	s.Charts = append(s.Charts, other.Charts...)
	s.flushers = append(s.flushers, other.flushers...)
}

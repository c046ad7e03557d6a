package phonehost

import (
	"context"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/clock"
)

// SetDevice tells the engine about the screen, the charger and the network. From the first call on, the phone sleeps
// and wakes by itself.
func (h *Host) SetDevice(d quiet.Device) { h.Do(func(p *phone.Phone, _ clock.Now) { p.SetDevice(d) }) }

// SetAwake wakes the phone or puts it to sleep, as a browser does. A sleeping phone does not dial, and drops its link
// as soon as it has finished what it had begun. It drops its links with other phones at once.
func (h *Host) SetAwake(awake bool) {
	h.Do(func(p *phone.Phone, now clock.Now) {
		p.SetShown(awake)
		h.putToSleep = !awake
		h.followSleep(now)
	})
}

// followSleep has the phone sleep if it was put to sleep or has decided to. The caller holds the lock.
func (h *Host) followSleep(now clock.Now) {
	asleep := h.putToSleep || h.phone.Quiet().Asleep()
	if asleep == h.asleep {
		return
	}
	h.asleep = asleep
	h.phone.Mesh().SetEnabled(now, h.cfg.DialPeer != nil && !asleep)
	h.input.Raise()
	if !asleep {
		h.woken.Raise()
	}
}

// Asleep reports whether the phone has stopped dialling and answering.
func (h *Host) Asleep() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asleep
}

// reportQuiet passes on a step's decision. One to sleep waits until the link has closed, since a server would go on
// sending copies to a phone that was suspended with its socket open.
func (h *Host) reportQuiet(s step) {
	if h.cfg.Quiet != nil && (!s.quiet.Asleep() || s.session == nil) {
		h.cfg.Quiet(s.quiet)
	}
}

// Leave tells the server that the phone is being stopped on purpose, so that its silence casts no doubt on doses.
// It waits briefly for the answer. Call it before Close, once no more writes can come.
func (h *Host) Leave() {
	const patience, lookEvery = time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(h.life, patience)
	defer cancel()
	for left := false; ; {
		h.Do(func(p *phone.Phone, _ clock.Now) {
			p.Leave()
			left = p.HasLeft()
		})
		if left || !wake.After(ctx, lookEvery) {
			return
		}
	}
}

package handset

import (
	"sync"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/phonehost"
)

// A sleepMeter adds up the time for which a shell would have released its wake lock. Times are the drill's seconds.
type sleepMeter struct {
	mu     sync.Mutex
	asleep bool
	since  float64 // the last reading
	slept  float64 // up to then
}

func (m *sleepMeter) advance(t float64) {
	if m.asleep {
		m.slept += t - m.since
	}
	m.since = t
}

func (h *Handset) noteDecision(d quiet.Decision) {
	h.sleep.mu.Lock()
	defer h.sleep.mu.Unlock()
	h.sleep.advance(h.cfg.Clock.T())
	h.sleep.asleep = d.Asleep()
}

// Sleep reports whether the phone has gone to sleep by its own decision, and for how many seconds it has slept so in all.
func (h *Handset) Sleep() (asleep bool, seconds float64) {
	h.sleep.mu.Lock()
	defer h.sleep.mu.Unlock()
	h.sleep.advance(h.cfg.Clock.T())
	return h.sleep.asleep, h.sleep.slept
}

// SetDevice tells the phone about its screen and charger, which puts it in the quiet mode until it is next booted.
func (h *Handset) SetDevice(d quiet.Device) {
	h.use(func(host *phonehost.Host) {
		if h.device == nil || *h.device != d {
			h.device = &d
			host.SetDevice(d)
		}
	})
}

// Wake has a phone that sleeps by its own decision make its next round now.
func (h *Handset) Wake() { h.do((*phone.Phone).Wake) }

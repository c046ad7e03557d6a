package flow

import (
	"testing"
	"time"
)

func TestASatelliteLinkStaysFullAndMakesNoPhoneSlow(t *testing.T) {
	for _, jitter := range []time.Duration{0, 20 * ms} {
		for _, wifi := range []bool{false, true} {
			m := model{phones: phones(60, 1, 1, 650*ms), wifi: wifi, jitter: jitter}
			got := m.run(40 * time.Second)
			slow := 0
			for _, h := range m.phones {
				if m.net.Slow(&h.Link) {
					slow++
				}
			}
			if got.busy < 0.95 || got.queue > 1200*ms || slow > 0 {
				t.Errorf("jitter %v, wifi %v: %+v, and %d phones are slow", jitter, wifi, got, slow)
			}
		}
	}
}

func TestOneNearPhoneEndsTheBeliefThatAllAreFar(t *testing.T) {
	m := model{phones: phones(10, 1, 1, 650*ms)}
	m.run(10 * time.Second)
	if !m.net.AllFar() {
		t.Fatal("they are not taken to be far")
	}
	near := &Link{}
	if m.net.Greeted(10*time.Second, near, 5*ms); m.net.AllFar() || m.net.IsFar(near) {
		t.Error("it is paced with them")
	}
}

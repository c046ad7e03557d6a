package flow

import (
	"testing"
	"time"
)

func TestThousandsOfPhonesAreTakenToHaveSeveralChannels(t *testing.T) {
	n := NewNetwork()
	for _, c := range []struct {
		phones   int
		channels float64
	}{{180, 0}, {2*mostOnChannel - 1, 0}, {2000, 6}, {180, 0}} {
		n.InReach(c.phones)
		n.Near.channels.note(time.Second, arrival{bytes: packet, cost: ample})
		if got := n.Near.channels.count; got != c.channels {
			t.Errorf("%d phones: %v channels, want %v", c.phones, got, c.channels)
		}
	}
}

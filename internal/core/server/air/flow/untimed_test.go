package flow

import (
	"testing"
	"time"
)

func TestNothingIsLearntFromARequestThatWasEverUntimed(t *testing.T) {
	for _, c := range []struct{ whenAsked, whenDone bool }{{false, false}, {true, false}, {false, true}} {
		network, link := NewNetwork(), &Link{}
		untimed := c.whenAsked
		network.Untimed = func() bool { return untimed }
		request := network.Near.Ask(time.Second, link, Order{Bytes: 64 << 10})
		untimed = c.whenDone
		network.Near.Done(time.Second+time.Millisecond, request, time.Millisecond)
		if want := !c.whenAsked && !c.whenDone; link.Measured() != want || link.inFlight != 0 {
			t.Errorf("untimed %+v: the link is measured: %t, and has %v in flight", c, link.Measured(), link.inFlight)
		}
	}
}

package flow

import (
	"testing"
	"time"
)

// wakeMany asks silent phones that shook hands in a crowd. Each answers after its own wait, while another streams.
func wakeMany(n *Network, silence time.Duration, wait func(i int) time.Duration) (links []*Link, now time.Duration) {
	p, streamer := n.Near, &Link{}
	n.Greeted(0, streamer, 5*ms)
	for range 20 {
		links = append(links, &Link{})
		n.Greeted(0, links[len(links)-1], time.Second)
	}
	now = 2 * time.Second
	for i, l := range links {
		n.Received(now-silence, l, 100)
		r := p.Ask(now, l, Order{Bytes: leastRequest, Unready: true})
		for end := now + wait(i); now < end; now += 10 * ms {
			other := p.Ask(now, streamer, Order{Bytes: 20_000})
			n.Received(now+10*ms, streamer, 20_000)
			p.Done(now+10*ms, other, 8*ms)
		}
		p.Done(now, r, 0)
	}
	return links, now
}

func untilBeacon(i int) time.Duration { return time.Duration(110+i*77%200) * ms }

// Such phones were once paced apart, and the rest of their outboxes waited for seconds.
func TestDozingPhonesAreNotTakenToBeFar(t *testing.T) {
	n := NewNetwork()
	links, _ := wakeMany(n, time.Second, untilBeacon)
	for i, l := range links {
		if n.IsFar(l) {
			t.Errorf("phone %d is far", i)
		}
	}
}

func TestRequestsTakeNoRoomWhileTheyWaitForABeacon(t *testing.T) {
	for name, c := range map[string]struct {
		wait func(int) time.Duration
		room bool
	}{
		"phones that doze":   {untilBeacon, true},
		"phones that do not": {func(int) time.Duration { return 10 * ms }, false},
	} {
		n := NewNetwork()
		links, now := wakeMany(n, time.Second, c.wait)
		now += 150 * ms
		for _, l := range links[:4] {
			n.Near.Ask(now, l, Order{Bytes: 25_000})
		}
		if room := n.Near.CanAsk(now + 20*ms); room != c.room {
			t.Errorf("%s: room is %v", name, room)
		}
	}
}

func TestOnlyPhonesThatDozeSoonAreKeptAwake(t *testing.T) {
	for silence, want := range map[time.Duration]bool{60 * ms: true, time.Second: false} {
		n := NewNetwork()
		wakeMany(n, silence, untilBeacon)
		if n.DozesSoon() != want {
			t.Errorf("after late answers to %v of silence, DozesSoon is %v", silence, !want)
		}
	}
}

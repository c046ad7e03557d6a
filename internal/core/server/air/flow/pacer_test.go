package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestThePacerFillsEveryChannelAndKeepsItsQueueShort(t *testing.T) {
	for _, c := range []struct {
		name     string
		channels int
		mbit     float64
		trip     time.Duration
		jitter   time.Duration
		busy     float64
		queue    time.Duration
	}{
		{"an ordinary channel", 1, 20, 5 * ms, 0, 0.97, 60 * ms},
		{"a busy host", 1, 20, 5 * ms, 2 * ms, 0.97, 100 * ms},
		{"a slow channel", 1, 2, 5 * ms, 0, 0.97, 200 * ms},
		{"a fast channel", 1, 300, 5 * ms, 0, 0.97, 80 * ms},
		{"a long path", 1, 20, 200 * ms, 0, 0.6, 300 * ms},
		{"two access points", 2, 20, 5 * ms, 0, 0.85, 150 * ms},
		{"six slow access points", 6, 2, 5 * ms, 0, 0.95, 250 * ms},
		{"the same on a busy host", 6, 2, 5 * ms, 3 * ms, 0.85, 300 * ms},
		{"ten access points", 10, 20, 5 * ms, 0, 0.95, 100 * ms},
	} {
		for _, wifi := range []bool{false, true} {
			m := model{phones: phones(60, c.channels, c.mbit, c.trip), wifi: wifi, jitter: c.jitter}
			got := m.run(8 * time.Second)
			if got.busy < c.busy || got.queue > c.queue {
				t.Errorf("%s, wifi %v: %+v", c.name, wifi, got)
			}
		}
	}
}

func TestSlowPhonesAreFoundAtOnceAndFastOnesAreNotTakenForThem(t *testing.T) {
	for _, wifi := range []bool{false, true} {
		m := model{phones: phones(60, 1, 20, 5*ms), wifi: wifi, jitter: ms}
		for _, h := range m.phones[:50] {
			h.mbit = 2
		}
		m.run(3 * time.Second)
		slowBytes, all := 0, 0
		for _, h := range m.phones {
			if all += h.sent; h.mbit == 2 {
				slowBytes += h.sent
			} else if m.net.Slow(&h.Link) {
				t.Errorf("wifi %v: a fast phone is called slow", wifi)
			}
		}
		if slowBytes > all/20 {
			t.Errorf("wifi %v: slow phones sent %d of %d bytes", wifi, slowBytes, all)
		}
	}
}

func TestFarPhonesFillTheirChannelAfterANearOneHasAnswered(t *testing.T) {
	m := model{net: NewNetwork(), phones: phones(30, 1, 20, 120*ms)}
	m.net.Greeted(0, &Link{}, 2*ms)
	if got := m.run(10 * time.Second); got.busy < 0.7 || got.queue > 100*ms {
		t.Errorf("%+v", got)
	}
}

func TestPhonesThatShookHandsInAQueueAreNotTakenToBeFar(t *testing.T) {
	m := model{net: NewNetwork(), phones: phones(30, 1, 2, 5*ms)}
	m.net.Greeted(0, &Link{}, 5*ms)
	for _, h := range m.phones {
		m.net.Greeted(0, &h.Link, time.Second)
	}
	if got := m.run(10 * time.Second); got.queue > 150*ms {
		t.Errorf("a queue of %v", got.queue)
	}
}

func TestABusyHostDoesNotMakePhonesFar(t *testing.T) {
	p, l, now := NewNetwork().Near, &Link{}, time.Second
	p.Greeted(0, &Link{}, 5*ms)
	for i := range 100 {
		r := p.Ask(now, l, Order{Bytes: leastRequest})
		now += time.Duration(60+i*37%50) * ms
		p.Done(now, r, ms)
	}
	if p.paths.trip(l) > 5*ms {
		t.Errorf("a phone is taken to be %v away", p.paths.trip(l))
	}
}

func TestADozingPhoneDoesNotIdleTheChannel(t *testing.T) {
	p, now := NewNetwork().Near, time.Second
	for p.CanAsk(now) {
		p.Ask(now, &Link{}, Order{Bytes: leastRequest, Unready: true})
	}
	now += 30 * ms
	if !p.CanAsk(now) {
		t.Fatal("no other phone is tried")
	}
	p.Done(now+5*ms, p.Ask(now, &Link{}, Order{Bytes: leastRequest, Unready: true}), 0)
	if airtime := p.load(now + 5*ms).airtime; airtime > 0 {
		t.Errorf("phones that have been overtaken still take %v of the room", airtime)
	}
}

func TestTurnsFollowWeightsAndNoKindStarvesOrSavesUp(t *testing.T) {
	var turns Turns
	var taken [3]int
	play := func(n int, ready ...bool) {
		taken = [3]int{}
		for range n {
			turns.Next([]float64{16, 1, 16}, func(kind int) time.Duration {
				if !ready[kind] {
					return 0
				}
				taken[kind]++
				return quantum
			})
		}
	}
	if play(170, true, true, false); taken != [3]int{160, 10, 0} {
		t.Errorf("turns went %v", taken)
	}
	if play(20, true, false, true); taken != [3]int{10, 0, 10} {
		t.Errorf("after one kind had been idle, turns went %v", taken)
	}
}

// A long path delays packets unevenly. That once made a phone seem so slow that it was asked for 4 KiB in each trip.
func TestAPhoneHalfASecondAwayIsAskedForMuchInEachTrip(t *testing.T) {
	p, l, now := NewNetwork().Near, &Link{}, time.Second
	p.Greeted(0, &Link{}, 5*ms)
	trips := 0
	for sent := 0; sent < 300_000; trips++ {
		size := p.Size(l)
		r := p.Ask(now, l, Order{Bytes: size})
		spread := time.Duration(50+trips*37%150)*ms + time.Duration(size)*400
		now += 500*ms + spread
		p.Done(now, r, spread)
		sent += size
	}
	if trips > 16 {
		t.Errorf("300 KB took %d trips", trips)
	}
}

func TestOneLuckyTimingMakesNoPhoneSlowAndTwoFastPhonesDo(t *testing.T) {
	p, now := NewNetwork().Near, time.Second
	timed := func(spread time.Duration) *Link {
		l := &Link{}
		p.Done(now, p.Ask(now, l, Order{Bytes: leastRequest}), spread)
		return l
	}
	weak := timed(11 * ms)
	for fast, slow := range []bool{false, true} {
		for range 8 {
			timed(11 * ms)
		}
		timed(ms)
		if p.Slow(weak) != slow {
			t.Errorf("with %d phones that seem fast, slow is %v", fast+1, !slow)
		}
	}
}

// Each message takes up to 700 ms, and the phone waits its turn between requests, so it is never sure to be awake.
func TestJitterIsNotTakenForASlowRadio(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 1))
		delay := func() time.Duration { return time.Duration(dice.IntN(700)) * ms }
		p, l, now := NewNetwork().Near, &Link{}, time.Second
		p.Greeted(0, &Link{}, 5*ms)
		p.Greeted(0, l, 700*ms)
		trips := 0
		for sent := 0; sent < 1_000_000; trips++ {
			size := p.Size(l)
			r := p.Ask(now, l, Order{Bytes: size})
			first := delay()
			spread := max(delay()-first, 0) + time.Duration(size)*400
			now += 100*ms + delay() + first + spread
			p.Done(now, r, spread)
			now += 100 * ms
			sent += size
		}
		if trips > 25 {
			t.Errorf("with seed %d, 1 MB took %d trips", seed, trips)
		}
	}
}

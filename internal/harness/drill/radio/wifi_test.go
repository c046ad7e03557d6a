package radio

import (
	"testing"
	"time"
)

// tents is a channel with the costs that were fitted to 802.11n.
func tents(change func(*Wifi)) Config {
	w := &Wifi{
		Access: 70 * time.Microsecond, SlowAccess: 700 * time.Microsecond, HeaderBytes: 90, Collisions: 0.07,
		Aggregate: 4 * time.Millisecond,
	}
	if change != nil {
		change(w)
	}
	return Config{MbitS: 20, RTT: 5 * time.Millisecond, Wifi: w}
}

const (
	oneWay    = 0.0025
	fullTurn  = 140e-6 + 6*1550*8/20e6 // six packets fit in an aggregate
	turnBytes = 6 * packetBytes
)

func TestAStreamPaysForEachAggregate(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		phone, server := a.dial(a.AddStation(0))
		a.takes(transfer(phone, server, 100*turnBytes), 100*fullTurn+oneWay)
	})
}

func TestTwoSendersShareTheAirAndCollide(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		first, firstServer := a.dial(a.AddStation(0))
		second, secondServer := a.dial(a.AddStation(0))
		one, other := transfer(first, firstServer, 200*turnBytes), transfer(second, secondServer, 200*turnBytes)
		a.takes(one, 400*fullTurn*1.07)
		a.takes(other, 400*fullTurn*1.07)
	})
}

func TestASlowStationSendsOnePacketInATurn(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		phone, server := a.dial(a.AddStation(2))
		before := a.Counters()
		a.takes(transfer(phone, server, 100*packetBytes), 100*(1400e-6+1550*8/2e6)+oneWay)
		if got := a.Counters().Since(before).ByClass[UpSlow]; got.Turns != 100 || got.Bytes != 100*packetBytes {
			t.Errorf("slow turns: %+v", got)
		}
	})
}

func TestMessagesThatAreWrittenTogetherShareAPacket(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		phone, server := a.dial(a.AddStation(0))
		before := a.Counters()
		var last <-chan time.Duration
		for range 5 {
			last = transfer(server, phone, 100)
		}
		<-last
		want := Tally{Turns: 1, Bytes: 500, Airtime: (140 + 590*8/20) * time.Microsecond}
		if got := a.Counters().Since(before).ByClass[DownSmall]; got.Turns != want.Turns || (got.Airtime-want.Airtime).Abs() > time.Microsecond {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func TestASmallMessageWaitsOneTurnOfAStreamAndNotItsQueue(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		bulk, bulkServer := a.dial(a.AddStation(0))
		phone, server := a.dial(a.AddStation(0))
		transfer(bulk, bulkServer, 1<<20)
		time.Sleep(50 * time.Millisecond)
		if took := (<-transfer(phone, server, 100)).Seconds(); took > 2.2*fullTurn+oneWay {
			t.Errorf("it took %.4f s", took)
		}
		time.Sleep(time.Second)
	})
}

func TestADozingStationHearsAtTheNextBeaconOrOnceItSends(t *testing.T) {
	const beacon = 300 * time.Millisecond
	dozing := tents(func(w *Wifi) {
		w.DozeAfter = 50 * time.Millisecond
		w.Beacon = beacon
	})
	onAir(t, dozing, func(a *air) {
		began := time.Now()
		phone, server := a.dial(a.AddStation(0))
		if took := <-transfer(server, phone, 100); took > 3*time.Millisecond {
			t.Errorf("a station that had just spoken waited %v", took)
		}
		time.Sleep(100 * time.Millisecond)
		<-transfer(server, phone, 100)
		if at := time.Since(began); at < beacon || at > beacon+5*time.Millisecond {
			t.Errorf("a dozing station heard at %v", at)
		}
		time.Sleep(100 * time.Millisecond)
		kept := transfer(server, phone, 100)
		time.Sleep(20 * time.Millisecond)
		transfer(phone, server, 100)
		if took := <-kept; took < 20*time.Millisecond || took > 25*time.Millisecond {
			t.Errorf("a station that woke to send after 20 ms heard after %v", took)
		}
		time.Sleep(time.Second)
	})
}

func TestAFadedLinkTricklesAndLeavesTheAirFree(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		station := a.AddStation(0)
		phone, server := a.dial(station)
		station.Fade(0.1)
		a.takes(transfer(phone, server, 125_000), 10)
		if airtime := a.Counters().Airtime; airtime > 100*time.Millisecond {
			t.Errorf("the trickle took %v of the air", airtime)
		}
	})
}

func TestAStationsPendingTimeHasOthersTurnsAndNoIdleTime(t *testing.T) {
	onAir(t, tents(nil), func(a *air) {
		station := a.AddStation(0)
		first, firstServer := a.dial(station)
		second, secondServer := a.dial(a.AddStation(0))
		before := station.Counters()
		time.Sleep(time.Second)
		one, other := transfer(first, firstServer, 200*turnBytes), transfer(second, secondServer, 200*turnBytes)
		_, _ = <-one, <-other
		got := station.Counters().Since(before)
		if ratio := got.Pending.Seconds() / got.Airtime.Seconds(); ratio < 1.95 || ratio > 2.05 {
			t.Errorf("it was on the air for %v, and had packets pending for %v: want twice as long", got.Airtime, got.Pending)
		}
	})
}

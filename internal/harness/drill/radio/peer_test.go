package radio

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

const hubAddress = "10.0.0.1:7000"

// pair connects one station to another, which goes on listening.
func (a *air) pair(from, to *Station) (dialled, accepted net.Conn) {
	a.Helper()
	listener, incoming := to.Listen(hubAddress), make(chan net.Conn, 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			incoming <- conn
		}
	}()
	dialled, err := from.DialStation(a.Context(), "tcp", hubAddress)
	if err != nil {
		a.Fatal(err)
	}
	return dialled, <-incoming
}

func TestAByteBetweenPhonesCrossesTheAirTwice(t *testing.T) {
	onAir(t, Config{MbitS: 8, WifiServer: true}, func(a *air) {
		from, to := a.pair(a.AddStation(0), a.AddStation(0))
		a.takes(transfer(from, to, megabyte), 2)
		a.takes(transfer(to, from, megabyte), 2)
	})
}

func TestEachCrossingIsOnItsOwnPhonesChannelAndAtItsRate(t *testing.T) {
	onAir(t, Config{MbitS: 8}, func(a *air) {
		annex := a.network.AddChannel(Config{MbitS: 8})
		from, to := a.pair(a.AddStation(0), annex.AddStation(2))
		a.takes(transfer(from, to, megabyte), 4)
		near, far := a.Counters().Airtime.Round(10*time.Millisecond), annex.Counters().Airtime.Round(10*time.Millisecond)
		if near != time.Second || far != 4*time.Second {
			a.Errorf("the sender's channel was used for %v, and the slow receiver's for %v", near, far)
		}
	})
}

func TestEveryFaultCutsAPhoneFromOtherPhones(t *testing.T) {
	faults := map[string]func(*Station){
		"offline":      func(s *Station) { s.SetOffline(true) },
		"blackhole":    func(s *Station) { s.SetBlackholed(true) },
		"drop replies": func(s *Station) { s.SetDropReplies(true) },
		"channel down": func(s *Station) { s.channel.SetDown(true) },
		"partition":    func(s *Station) { s.SetSide(1) },
	}
	for name, fault := range faults {
		for hit, end := range []string{"the caller", "the listener"} {
			t.Run(name+" on "+end, func(t *testing.T) {
				onAir(t, Config{MbitS: 8}, func(a *air) {
					stations := [2]*Station{a.AddStation(0), a.network.AddChannel(Config{MbitS: 8}).AddStation(0)}
					var conns [2]net.Conn
					conns[0], conns[1] = a.pair(stations[0], stations[1])
					if !stations[1-hit].Datagram(a.Context(), stations[hit], 100) {
						a.Error("a datagram was lost before the fault")
					}
					fault(stations[hit])
					a.never(transfer(conns[1-hit], conns[hit], 10))
					a.hangs(conns[1-hit])
					ctx, cancel := context.WithTimeout(a.Context(), time.Minute)
					defer cancel()
					if stations[1-hit].Datagram(ctx, stations[hit], 100) {
						a.Error("a datagram arrived")
					}
					if _, err := stations[0].DialStation(ctx, "tcp", hubAddress); ctx.Err() == nil && !errors.Is(err, ErrOffline) {
						a.Errorf("the dial ended with %v, and should have hung", err)
					}
				})
			})
		}
	}
}

func TestAFadedPhoneIsAsSlowToOtherPhones(t *testing.T) {
	onAir(t, Config{}, func(a *air) {
		faded := a.AddStation(0)
		from, to := a.pair(a.AddStation(0), faded)
		faded.Fade(0.08)
		a.takes(transfer(from, to, 100_000), 10)
		a.takes(transfer(to, from, 100_000), 10)
	})
}

func TestSkippedTimeCarriesNoMoreThanTheChannelCouldHave(t *testing.T) {
	onAir(t, Config{MbitS: 8}, func(a *air) {
		from, to := a.pair(a.AddStation(0), a.AddStation(0))
		a.network.Skip(time.Hour) // which goes unused, and so is gone
		a.network.Skip(3 * time.Second)
		a.network.SetInstant(true)
		took := transfer(from, to, 4*megabyte) // which needs 8 s of air
		time.Sleep(time.Second)
		if used := a.Counters().Airtime.Round(100 * time.Millisecond); used != 3*time.Second || !a.network.Exhausted() {
			a.Errorf("a skip of 3 s used %v of air", used)
		}
		a.network.SetInstant(false)
		a.takes(took, 1+5)
	})
}

func TestAWiredStationsOwnHopTakesNoAir(t *testing.T) {
	onAir(t, Config{MbitS: 8}, func(a *air) {
		hub := a.AddStation(1)
		hub.Wire()
		from, to := a.pair(a.AddStation(0), hub)
		a.takes(transfer(from, to, megabyte), 1)
		a.takes(transfer(to, from, megabyte), 1)
		before := a.Counters()
		phone, server := a.dial(hub)
		if took := <-transfer(phone, server, megabyte); took > 0 || a.Counters() != before {
			a.Errorf("a megabyte to a wired server took %v, and %v of the air", took, a.Counters().Since(before).Airtime)
		}
		a.SetDown(true) // its cable leads to the access point
		a.unanswered(hub)
	})
}

func TestAWiredStationCrossesTheAirOnceToAServerOnIt(t *testing.T) {
	onAir(t, Config{MbitS: 8, WifiServer: true}, func(a *air) {
		hub := a.AddStation(0)
		hub.Wire()
		phone, server := a.dial(hub)
		a.takes(transfer(phone, server, megabyte), 1)
	})
}

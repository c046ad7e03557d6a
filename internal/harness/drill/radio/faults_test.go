package radio

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func (a *air) hangs(conn net.Conn) {
	a.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(time.Hour))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		a.Errorf("the read ended with %v, and should have hung", err)
	}
}

func TestADeadServerSaysNothing(t *testing.T) {
	onAir(t, Config{MbitS: 20}, func(a *air) {
		s := a.AddStation(0)
		phone, server := a.dial(s)
		a.host.Die()
		_ = server.Close()
		a.hangs(phone)
		a.unanswered(s)

		start := time.Now()
		time.AfterFunc(4*time.Second, func() { a.host.Start("pipe") })
		a.dial(s)
		if took := time.Since(start).Round(time.Second); took != 7*time.Second {
			a.Errorf("connected after %v; the tries are at 0, 1, 3 and 7 s", took)
		}
		a.hangs(phone)
	})
}

func TestSilentFaultsStallTrafficUntilARetransmission(t *testing.T) {
	for name, set := range map[string]func(*air, *Station, bool){
		"blackhole":    func(_ *air, s *Station, on bool) { s.SetBlackholed(on) },
		"channel down": func(a *air, _ *Station, on bool) { a.SetDown(on) },
		"partition":    func(a *air, _ *Station, on bool) { a.host.SetSide(map[bool]int{true: 1}[on]) },
	} {
		t.Run(name, func(t *testing.T) {
			onAir(t, Config{MbitS: 20}, func(a *air) {
				s := a.AddStation(0)
				phone, server := a.dial(s)
				set(a, s, true)
				a.unanswered(s)
				up, down := transfer(phone, server, 10), transfer(server, phone, 10)
				time.Sleep(2 * time.Second)
				set(a, s, false)
				a.takes(up, 0.2+0.4+0.8+1.6)
				a.takes(down, 0.2+0.4+0.8+1.6)
			})
		})
	}
}

func TestDroppedRepliesStayLost(t *testing.T) {
	onAir(t, Config{MbitS: 8}, func(a *air) {
		s := a.AddStation(0)
		phone, server := a.dial(s)
		s.SetDropReplies(true)
		a.takes(transfer(phone, server, 1000), 0.001)
		reply := transfer(server, phone, 10)
		a.unanswered(s)
		s.SetDropReplies(false)
		a.never(reply)
		phone, server = a.dial(s)
		a.takes(transfer(server, phone, 1000), 0.001)
	})
}

func TestAnOfflinePhoneKnowsAndItsServerDoesNot(t *testing.T) {
	onAir(t, Config{}, func(a *air) {
		s := a.AddStation(0)
		phone, server := a.dial(s)
		s.SetOffline(true)
		if _, err := phone.Read(make([]byte, 1)); err == nil {
			a.Error("the connection outlived the radio")
		}
		if _, err := s.Dial(a.Context(), "tcp", address); !errors.Is(err, ErrOffline) {
			a.Errorf("the dial ended with %v", err)
		}
		a.hangs(server)
		s.SetOffline(false)
		a.dial(s)
	})
}

func TestRoamingMovesToTheOtherChannel(t *testing.T) {
	onAir(t, Config{MbitS: 8}, func(a *air) {
		s := a.AddStation(0)
		phone, server := a.dial(s)
		s.Roam(a.network.AddChannel(Config{MbitS: 1}), 0)
		a.never(transfer(phone, server, 10))
		phone, server = a.dial(s)
		a.takes(transfer(phone, server, megabyte), 8)
		if a.Counters().Bytes() != 0 || a.network.Counters().Up != megabyte {
			a.Errorf("the old channel counted %+v, and all channels %+v", a.Counters(), a.network.Counters())
		}
	})
}

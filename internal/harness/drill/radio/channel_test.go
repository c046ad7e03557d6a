package radio

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

const (
	megabyte = 1_000_000
	queue    = 256_000
)

func TestOneTransferTakesItsAirtime(t *testing.T) {
	for name, c := range map[string]struct {
		cfg           Config
		slow, seconds float64
	}{
		"20 Mbit/s":              {Config{MbitS: 20}, 0, 4},
		"2 Mbit/s":               {Config{MbitS: 2}, 0, 40},
		"loss":                   {Config{MbitS: 20, Loss: 0.2}, 0, 5},
		"wifi server":            {Config{MbitS: 20, WifiServer: true}, 0, 8},
		"slow phone":             {Config{MbitS: 20}, 2, 40},
		"slow phone, wifi":       {Config{MbitS: 20, WifiServer: true}, 2, 44},
		"slower channel":         {Config{MbitS: 1}, 2, 80},
		"contention":             {Config{MbitS: 20, Contention: 0.25}, 0, 5},
		"half of the round trip": {Config{MbitS: 20, RTT: time.Second}, 0, 4.5},
	} {
		t.Run(name, func(t *testing.T) {
			c.cfg.QueueBytes = queue
			onAir(t, c.cfg, func(a *air) {
				phone, server := a.dial(a.AddStation(c.slow))
				a.takes(transfer(phone, server, 10*megabyte), c.seconds)
				got := a.Counters()
				if want := c.seconds - c.cfg.RTT.Seconds()/2; got.Up != 10*megabyte || got.Down != 0 ||
					got.Airtime.Seconds() < 0.99*want || got.Airtime.Seconds() > 1.01*want {
					a.Errorf("counted %+v", got)
				}
			})
		})
	}
}

func TestSendersAndDirectionsShareEqually(t *testing.T) {
	onAir(t, Config{MbitS: 8, QueueBytes: 8000, Contention: 0.1}, func(a *air) {
		phone1, server1 := a.dial(a.AddStation(0))
		phone2, server2 := a.dial(a.AddStation(0))
		all := []<-chan time.Duration{
			transfer(phone1, server1, 2*megabyte), transfer(server1, phone1, 2*megabyte), transfer(phone2, server2, 2*megabyte),
		}
		for _, took := range all {
			a.takes(took, 6*1.2)
		}
	})
}

func TestASlowPhoneHoldsUpTheOthers(t *testing.T) {
	onAir(t, Config{MbitS: 8, QueueBytes: 8000}, func(a *air) {
		slow, slowServer := a.dial(a.AddStation(1))
		phone, server := a.dial(a.AddStation(0))
		transfer(slow, slowServer, 2*megabyte)
		a.takes(transfer(phone, server, megabyte), 9)
	})
}

func TestASmallWriteWaitsBehindTheWholeQueue(t *testing.T) {
	onAir(t, Config{MbitS: 8, QueueBytes: 1_000_000}, func(a *air) {
		bulk, bulkServer := a.dial(a.AddStation(0))
		phone, server := a.dial(a.AddStation(0))
		transfer(bulk, bulkServer, 10*megabyte)
		time.Sleep(time.Second)
		a.takes(transfer(server, phone, 100), 1)
	})
}

func TestConnectingCostsARoundTrip(t *testing.T) {
	onAir(t, Config{RTT: 80 * time.Millisecond}, func(a *air) {
		start := time.Now()
		phone, server := a.dial(a.AddStation(0))
		if took := time.Since(start); took != 80*time.Millisecond {
			a.Errorf("connecting took %v", took)
		}
		a.takes(transfer(phone, server, megabyte), 0.04)
	})
}

func TestAReceiverThatDoesNotReadStopsTheSender(t *testing.T) {
	onAir(t, Config{}, func(a *air) {
		phone, _ := a.dial(a.AddStation(0))
		_ = phone.SetWriteDeadline(time.Now().Add(time.Minute))
		if n, err := phone.Write(make([]byte, 5*windowBytes)); err == nil || n > 3*windowBytes {
			a.Errorf("wrote %d bytes: %v", n, err)
		}
	})
}

func TestBytesArriveIntactAndThenTheClose(t *testing.T) {
	onAir(t, Config{MbitS: 2, Loss: 0.3, RTT: time.Millisecond}, func(a *air) {
		phone, server := a.dial(a.AddStation(0))
		sent := make([]byte, 300_001)
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
		go func() { _, _ = server.Write(sent); _ = server.Close() }()
		if got, err := io.ReadAll(phone); err != nil || !bytes.Equal(got, sent) {
			a.Errorf("got %d bytes of %d: %v", len(got), len(sent), err)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if len(a.host.links)+len(a.waiting) > 0 {
			a.Error("the connection was not forgotten")
		}
	})
}

func TestRatesChange(t *testing.T) {
	onAir(t, Config{MbitS: 8, QueueBytes: queue}, func(a *air) {
		phone, server := a.dial(a.AddStation(0))
		a.Degrade(1, 0)
		a.takes(transfer(phone, server, megabyte), 8)
		a.Restore()
		a.takes(transfer(phone, server, megabyte), 1)
		a.network.SetInstant(true)
		a.takes(transfer(phone, server, megabyte), 0)
		if got := a.network.Counters(); got.Bytes() != 3*megabyte || got.Airtime.Round(time.Second) != 10*time.Second {
			a.Errorf("counted %+v", got)
		}
	})
}

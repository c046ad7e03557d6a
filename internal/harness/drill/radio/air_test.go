package radio

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

const address = "clinic:443"

// An air is one channel and one host, on a fake clock, with pipes for sockets. So every time is exact.
type air struct {
	*testing.T
	*Channel
	host     *Host
	accepted chan net.Conn
}

func onAir(t *testing.T, cfg Config, test func(*air)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		defer n.Close()
		a := &air{T: t, Channel: n.AddChannel(cfg), host: n.Host(address), accepted: make(chan net.Conn, 1)}
		n.connect = func(context.Context, string) (net.Conn, error) {
			far, server := net.Pipe()
			a.accepted <- server
			return far, nil
		}
		a.host.Start("pipe")
		test(a)
	})
}

func (a *air) dial(s *Station) (phone, server net.Conn) {
	a.Helper()
	phone, err := s.Dial(a.Context(), "tcp", address)
	if err != nil {
		a.Fatal(err)
	}
	return phone, <-a.accepted
}

// unanswered requires a dial to hang.
func (a *air) unanswered(s *Station) {
	a.Helper()
	ctx, cancel := context.WithTimeout(a.Context(), time.Minute)
	defer cancel()
	if _, err := s.Dial(ctx, "tcp", address); err == nil || ctx.Err() == nil {
		a.Errorf("the dial ended with %v, and should have hung", err)
	}
}

// transfer starts sending, and yields how long the last byte took to arrive.
func transfer(from, to net.Conn, size int) <-chan time.Duration {
	start, took := time.Now(), make(chan time.Duration, 1)
	go from.Write(make([]byte, size)) //nolint:errcheck // a failure shows as bytes that do not arrive
	go func() {
		if _, err := io.CopyN(io.Discard, to, int64(size)); err == nil {
			took <- time.Since(start)
		}
	}()
	return took
}

// takes requires a time within 1% of seconds.
func (a *air) takes(took <-chan time.Duration, seconds float64) {
	a.Helper()
	if got := (<-took).Seconds(); got < 0.99*seconds || got > 1.01*seconds {
		a.Errorf("took %.4f s, want %.4f", got, seconds)
	}
}

func (a *air) never(took <-chan time.Duration) {
	a.Helper()
	select {
	case <-took:
		a.Error("the bytes arrived")
	case <-time.After(time.Hour):
	}
}

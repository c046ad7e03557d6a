package radio

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"
)

// BenchmarkRealRate sends ten seconds' worth over real sockets and real timers, and reports the share of the
// nominal rate that it got. Set-up is not timed.
func BenchmarkRealRate(b *testing.B) {
	for _, c := range []struct{ channels, stations, mbitS int }{{1, 1, 2}, {1, 1, 20}, {1, 180, 20}, {10, 200, 20}, {1, 8, 400}} {
		b.Run(fmt.Sprintf("%dx%dstations/%dMbit", c.channels, c.stations, c.mbitS), func(b *testing.B) {
			n := New(1)
			defer n.Close()
			each := c.mbitS * 1_250_000 / c.stations
			received := make(chan int64, c.channels*c.stations)
			n.Host(address).Start(sink(b, received))
			for b.Loop() {
				conns := dialAll(b, n, c.channels, c.stations, Config{MbitS: float64(c.mbitS), QueueBytes: 256 << 10})
				start, data := time.Now(), make([]byte, each)
				for _, conn := range conns {
					go func() { _, _ = conn.Write(data); _ = conn.Close() }()
				}
				for range conns {
					if got := <-received; got != int64(each) {
						b.Fatalf("%d of %d bytes arrived", got, each)
					}
				}
				b.ReportMetric(100*10/time.Since(start).Seconds(), "%rate")
			}
		})
	}
}

// dialAll takes the channels in turn, so that all of them get their first bytes at about the same time.
func dialAll(b *testing.B, n *Network, channels, stations int, cfg Config) (conns []net.Conn) {
	var all []*Channel
	for range channels {
		all = append(all, n.AddChannel(cfg))
	}
	for range stations {
		for _, c := range all {
			conn, err := c.AddStation(0).Dial(b.Context(), "tcp", address)
			if err != nil {
				b.Fatal(err)
			}
			conns = append(conns, conn)
		}
	}
	return conns
}

func listen(t testing.TB) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// sink listens on a real socket, and reports how much each connection brought.
func sink(t testing.TB, received chan<- int64) (target string) {
	l := listen(t)
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				n, _ := io.Copy(io.Discard, conn)
				_ = conn.Close()
				received <- n
			}()
		}
	}()
	return l.Addr().String()
}

func TestRelayCarriesRealSockets(t *testing.T) {
	n := New(1)
	defer n.Close()
	received, front := make(chan int64), listen(t)
	n.Host(address).Start(sink(t, received))
	go n.AddChannel(Config{}).AddStation(0).Relay(front, address) //nolint:errcheck // it ends when front is closed
	conn, err := net.Dial("tcp", front.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	const size = 3 * windowBytes
	_, _ = conn.Write(make([]byte, size))
	_ = conn.Close()
	if got := <-received; got != size || n.Counters().Up != size {
		t.Errorf("%d bytes arrived and %d were counted, of %d", got, n.Counters().Up, size)
	}
}

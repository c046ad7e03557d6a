package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/model/unlock"
)

// A farServer is reached over connections in memory, each of whose round trips takes a set time.
type farServer struct {
	trip   atomic.Int64
	calls  chan net.Conn
	closed chan struct{}
	life   context.Context // its connections are cut when this ends
}

func (f *farServer) Accept() (net.Conn, error) {
	select {
	case conn := <-f.calls:
		return conn, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}

func (f *farServer) Close() error {
	close(f.closed)
	return nil
}

func (*farServer) Addr() net.Addr { return &net.TCPAddr{} }

// The whole round trip is spent before each of the server's writes.
type lateConn struct {
	net.Conn
	far *farServer
}

func (c lateConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(c.far.trip.Load()))
	return c.Conn.Write(data)
}

func (f *farServer) connect(context.Context, string, string) (net.Conn, error) {
	time.Sleep(time.Duration(f.trip.Load()))
	near, far := net.Pipe()
	context.AfterFunc(f.life, func() { far.Close() })
	select {
	case f.calls <- lateConn{far, f}:
		return near, nil
	case <-f.closed:
		return nil, net.ErrClosed
	}
}

const farURL = "https://127.0.0.1:1"

// watchFar starts a leader that gives a key to anyone, and a watcher of the same site that can reach it.
func watchFar(t *testing.T, trip time.Duration) (*farServer, *Watcher) {
	id := must(newKit().NewIdentity(rand.Reader))
	far := &farServer{calls: make(chan net.Conn), closed: make(chan struct{}), life: t.Context()}
	far.trip.Store(int64(trip))
	cfg := Config{
		Identity: id.Server, URL: func() string { return "" }, Log: slog.New(slog.DiscardHandler),
		Standing: func(context.Context, Claim) Standing { return Standing{Leading: true, Term: 1} },
		Dialer:   link.Dialer{Connect: far.connect, Once: true},
	}
	leader, watcher := NewWatcher(cfg), NewWatcher(cfg)
	routes := http.NewServeMux()
	routes.Handle(Path, leader)
	routes.Handle(KeyPath, KeyHandler(func(context.Context, unlock.Request) ([]byte, error) { return []byte("key"), nil }))
	web := http.Server{Handler: routes, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	go web.Serve(tls.NewListener(far, link.ServerTLS(must(id.Leaves(nil, time.Now)).GetCertificate))) //nolint:errcheck // it ends only when it is closed
	t.Cleanup(func() {
		watcher.Close()
		// The connections must have ended first. Close would say farewell on each with a lock held, and simulated time
		// stands still while anything waits for a lock.
		time.Sleep(time.Minute)
		web.Close()
	})
	return far, watcher
}

func expectAlwaysSeen(t *testing.T, w *Watcher) {
	t.Helper()
	for range 300 {
		if time.Sleep(100 * time.Millisecond); len(w.Since(time.Now().Add(-time.Second))) != 1 {
			t.Fatal("the leader is not seen")
		}
	}
}

func TestAServerBehindASatelliteIsSeenAndGivesAKey(t *testing.T) {
	for _, trip := range []time.Duration{0, 1200 * time.Millisecond, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			_, w := watchFar(t, trip)
			if key, err := AskKey(t.Context(), w.cfg.Dialer, farURL, unlock.Request{}); string(key) != "key" {
				t.Errorf("with a round trip of %v, no key is given: %v", trip, err)
			}
			w.Watch(farURL)
			time.Sleep(time.Minute)
			expectAlwaysSeen(t, w)
		})
	}
}

func TestAServerIsSeenAgainAfterItsPathHasGrownLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, w := watchFar(t, 0)
		w.Watch(farURL)
		time.Sleep(5 * time.Second)
		far.trip.Store(int64(4 * time.Second))
		time.Sleep(time.Minute)
		expectAlwaysSeen(t, w)
	})
}

func TestOneSlowAnswerDoesNotKeepAServerSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, w := watchFar(t, 0)
		w.Watch(farURL)
		time.Sleep(5*time.Second + askEvery/2)
		far.trip.Store(int64(2 * time.Second))
		time.Sleep(2*time.Second + askEvery)
		if seen := w.Since(time.Time{}); len(seen) != 1 || time.Since(seen[0].At) > askEvery || seen[0].Trip != 0 {
			t.Errorf("saw %+v", seen)
		}
	})
}

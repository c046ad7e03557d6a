package link

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Anyone on the network can connect to a phone. These limits apply to a caller until it has proved who it is.
const (
	lobbySeats = 512      // connections
	lobbyBytes = 64 << 10 // read from each
	lobbyTime  = 2 * DialTimeout
)

// A lobby is a listener that bounds what unproved callers can take from a phone. When it is full, the address with
// the most connections loses its oldest, so one device that floods it cannot keep others out.
type lobby struct {
	net.Listener

	mu      sync.Mutex
	waiting []*visitor     // oldest first
	byHost  map[string]int // how many of them each address has
}

func newLobby(listener net.Listener) *lobby {
	return &lobby{Listener: listener, byHost: map[string]int{}}
}

// A visitor is a connection that has come through a lobby.
type visitor struct {
	net.Conn
	lobby   *lobby
	host    string
	read    int
	timeout *time.Timer
	left    chan struct{} // closed once it has been admitted or closed
}

func (l *lobby) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	v := &visitor{Conn: conn, lobby: l, left: make(chan struct{})}
	v.host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	if evicted := l.seat(v); evicted != nil {
		evicted.Close()
	}
	return &corkable{Conn: v}, nil
}

// seat adds a visitor, and returns the one that must make room for it, if any.
func (l *lobby) seat(v *visitor) *visitor {
	l.mu.Lock()
	defer l.mu.Unlock()
	v.timeout = time.AfterFunc(lobbyTime, func() { v.Close() })
	l.waiting = append(l.waiting, v)
	l.byHost[v.host]++
	if len(l.waiting) <= lobbySeats {
		return nil
	}
	return slices.MaxFunc(l.waiting, func(a, b *visitor) int { return l.byHost[a.host] - l.byHost[b.host] })
}

// leave frees the visitor's seat, and ends its limits. It may be called more than once.
func (v *visitor) leave() {
	l := v.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	seat := slices.Index(l.waiting, v)
	if seat < 0 {
		return
	}
	l.waiting = slices.Delete(l.waiting, seat, seat+1)
	l.byHost[v.host]--
	if l.byHost[v.host] == 0 {
		delete(l.byHost, v.host)
	}
	v.timeout.Stop()
	close(v.left)
}

// Read waits, once lobbyBytes have been read, until the visitor has left the lobby. It does not fail at that point,
// because a real phone may send its writes straight after its proof.
func (v *visitor) Read(p []byte) (int, error) {
	if v.read >= lobbyBytes {
		<-v.left
		return v.Conn.Read(p)
	}
	n, err := v.Conn.Read(p[:min(len(p), lobbyBytes-v.read)])
	v.read += n
	return n, err
}

func (v *visitor) Close() error {
	defer v.leave()
	return v.Conn.Close()
}

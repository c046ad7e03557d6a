package serverhost

import (
	"context"
	"io"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link/sendqueue"
)

// A phone sends only what it is asked for, so few of its messages ever wait.
const relayDepth = 64

// A relay is a link from a rehearsal's server to one phone, inside the phone's connection to the real server.
type relay struct {
	id     uint32
	phone  string
	out    *sendqueue.Queue // the real connection's
	in     chan []byte
	closed context.Context
	cancel context.CancelFunc

	mu    sync.Mutex
	heard time.Time // when it was opened, until the phone answers
	spoke bool
	audit *wire.Audit
}

// Binding is nil, as the real connection has proved both ends.
func (*relay) Binding() []byte { return nil }

func (r *relay) Read() ([]byte, error) {
	select {
	case message := <-r.in:
		return message, nil
	case <-r.closed.Done():
		return nil, io.EOF
	}
}

func (r *relay) Write(messages ...[]byte) error {
	wrapped := make([][]byte, len(messages))
	for i, message := range messages {
		wrapped[i] = wire.Encode(&wire.Relay{Link: r.id, Data: message})
	}
	r.out.Send(wrapped...)
	return r.closed.Err()
}

func (r *relay) Close() error {
	r.cancel()
	return nil
}

// take never waits, since the phone's live writes come on the same connection.
func (r *relay) take(message []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = time.Now()
	r.spoke = true
	if wire.Is(message, &wire.Audit{}) {
		decoded, _ := wire.Decode(message)
		r.audit, _ = decoded.(*wire.Audit)
		return
	}
	select {
	case r.in <- message:
	default:
		r.cancel()
	}
}

func (r *relay) progress() (spoke bool, silent time.Duration, audit *wire.Audit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.spoke, time.Since(r.heard), r.audit
}

// relays is those of one server's connections. The zero value is ready.
type relays struct {
	mu     sync.Mutex
	byConn map[server.Conn]*relay
	lastID uint32
}

// open starts a relay on a connection, in place of any that it had.
func (rs *relays) open(ctx context.Context, conn server.Conn, phone string, out *sendqueue.Queue) *relay {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.lastID++
	r := &relay{id: rs.lastID, phone: phone, out: out, in: make(chan []byte, relayDepth), heard: time.Now()}
	r.closed, r.cancel = context.WithCancel(ctx)
	if rs.byConn == nil {
		rs.byConn = map[server.Conn]*relay{}
	}
	rs.byConn[conn] = r
	return r
}

// take reports whether a message is a rehearsal's, and so none of the real server's business.
func (rs *relays) take(conn server.Conn, message []byte) bool {
	if !wire.Is(message, &wire.Relay{}) {
		return false
	}
	rs.mu.Lock()
	r := rs.byConn[conn]
	rs.mu.Unlock()
	if r == nil {
		return false // only a phone that was invited may send one
	}
	decoded, _ := wire.Decode(message)
	if m, ok := decoded.(*wire.Relay); ok && m.Link == r.id && r.closed.Err() == nil {
		r.take(m.Data)
	}
	return true
}

// forget is for a connection that has ended.
func (rs *relays) forget(conn server.Conn) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byConn[conn]; r != nil {
		r.cancel()
		delete(rs.byConn, conn)
	}
}

// Package link carries the protocol's messages as binary WebSocket messages over TLS 1.3.
//
// It does not decide whom to trust. It gives each end a value that is unique to the TLS connection, and the
// signed challenge inside the protocol covers that value, so a relay between the two ends is found out.
package link

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"lifeboat/internal/format/wire"
)

// Path is where a server takes links.
const Path = "/sync"

const (
	readBuffer = 1 << 10
	// writeBuffer leaves room for a frame's header in a TLS record of the largest size.
	writeBuffer = 16<<10 - 14
	// Short messages share a TLS record of up to so many bytes, which saves 22 for each. None of a record can be read
	// until all of it has come, so it is no longer than a packet.
	sharedRecord = 1400
	// writeTimeout is long enough for the largest message on a crowded, slow channel.
	writeTimeout = 2 * time.Minute
)

// writeBuffers are shared, so that an idle link holds none.
var writeBuffers sync.Pool

// A Conn is one link. One goroutine may read while another writes, and any may close.
type Conn struct {
	socket  *websocket.Conn
	frames  *corkable // between the socket and TLS
	secure  *tls.Conn
	binding []byte
}

func newConn(socket *websocket.Conn) (*Conn, error) {
	frames := socket.NetConn().(*corkable)
	secure, ok := frames.Conn.(*tls.Conn)
	if !ok {
		socket.Close()
		return nil, fmt.Errorf("the link with %s is not under TLS", socket.RemoteAddr())
	}
	socket.SetReadLimit(wire.MaxMessage)
	state := secure.ConnectionState()
	binding, err := Binding(&state)
	if err != nil {
		socket.Close()
		return nil, err
	}
	return &Conn{socket: socket, frames: frames, secure: secure, binding: binding}, nil
}

// Binding returns the 32 bytes that both ends of one TLS connection, and nobody else, can compute (RFC 9266).
func Binding(state *tls.ConnectionState) ([]byte, error) {
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
}

// Binding returns the binding of the link's TLS connection.
func (c *Conn) Binding() []byte { return c.binding }

// Read waits for the next message. One over wire.MaxMessage is an error.
func (c *Conn) Read() ([]byte, error) {
	_, message, err := c.socket.ReadMessage()
	return message, err
}

// Write sends some messages, in as few packets as they fit.
func (c *Conn) Write(messages ...[]byte) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	if raw, ok := c.secure.NetConn().(*corkable); ok {
		raw.cork()
		return errors.Join(c.writeRecords(messages), raw.uncork())
	}
	return c.writeRecords(messages)
}

func (c *Conn) writeRecords(messages [][]byte) (err error) {
	for err == nil && len(messages) > 0 {
		n := sharingRecord(messages)
		if n == 1 {
			err = c.writeEach(messages[:n])
		} else {
			c.frames.cork()
			err = errors.Join(c.writeEach(messages[:n]), c.frames.uncork())
		}
		messages = messages[n:]
	}
	return err
}

// sharingRecord is how many of the first messages go in one record. It is at least one.
func sharingRecord(messages [][]byte) int {
	bytes := 0
	for n, message := range messages {
		if bytes += len(message); bytes > sharedRecord {
			return max(n, 1)
		}
	}
	return len(messages)
}

func (c *Conn) writeEach(messages [][]byte) error {
	for _, message := range messages {
		if err := c.socket.WriteMessage(websocket.BinaryMessage, message); err != nil {
			return err
		}
	}
	return nil
}

// Close drops the link without farewells, which would wait on a hung peer. The protocol needs none.
func (c *Conn) Close() error { return c.secure.NetConn().Close() }

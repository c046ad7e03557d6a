package link

import (
	"bytes"
	"net"
	"sync"
)

// corkLimit is the most that is held back. Beyond it, packets are full anyway.
const corkLimit = 64 << 10

var corkBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A corkable connection can gather several writes into one. Under TLS, messages that are sent together then share their
// packets, and so their turn on the air. Above it, they share a record.
type corkable struct {
	net.Conn
	mu   sync.Mutex
	held *bytes.Buffer // nil unless it is corked
}

func (c *corkable) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	c.held.Write(p)
	if c.held.Len() < corkLimit {
		return len(p), nil
	}
	_, err := c.held.WriteTo(c.Conn)
	return len(p), err
}

func (c *corkable) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = corkBuffers.Get().(*bytes.Buffer)
}

// uncork sends what has been held back.
func (c *corkable) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.held.WriteTo(c.Conn)
	c.held.Reset()
	corkBuffers.Put(c.held)
	c.held = nil
	return err
}

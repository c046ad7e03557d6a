package link

import (
	"time"

	"github.com/gorilla/websocket"
)

// OnEcho has f called, within Read, whenever the other end answers a Probe. It must be called before the first Read.
func (c *Conn) OnEcho(f func()) {
	c.socket.SetPongHandler(func(string) error {
		f()
		return nil
	})
}

// Probe asks the other end to show that it has read all that was written so far. It gives up if earlier writes are stuck.
func (c *Conn) Probe() {
	_ = c.socket.WriteControl(websocket.PingMessage, nil, time.Now().Add(time.Second)) // no echo comes, which says as much
}

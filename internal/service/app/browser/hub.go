//go:build js

package browser

import (
	"context"
	"io"
	"sync"
	"syscall/js"

	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/host/wake"
)

// mostUnreadChunks is how far a hub may get ahead of the engine before it is cut off. A browser cannot tell it to wait.
const mostUnreadChunks = 256

// A hubChannel is a data channel to a hub. A worker has no RTCPeerConnection, so the page holds the channel, and passes
// its chunks through a MessagePort. web/app/hub-link.js is the other end, and lists the messages.
type hubChannel struct {
	port     js.Value
	answered wake.Signal
	opened   chan direct.Fingerprint // of the browser's certificate
	sent     wake.Signal
	chunks   chan []byte
	closed   chan struct{}
	close    func()
}

// DialHub is a transport.Dialer for the URLs of [direct.URLs]. The engine ends ctx if the hub does not answer.
func DialHub(ctx context.Context, url string) (_ transport.Link, err error) {
	defer catch(&err)
	address, hub, err := direct.ParseURL(url)
	if err != nil {
		return nil, err
	}
	pipe := js.Global().Get("MessageChannel").New()
	c := newHubChannel(pipe.Get("port1"))
	request := map[string]any{"ip": address.Addr().String(), "port": address.Port(), "fingerprint": toArray(hub[:])}
	js.Global().Call("postMessage", map[string]any{"hub": request}, []any{pipe.Get("port2")})
	for {
		select {
		case <-c.answered:
			transport.Answered(ctx)
		case own := <-c.opened:
			return direct.NewLink(c, direct.Binding(own, hub)), nil
		case <-c.closed:
			return nil, errClosed
		case <-ctx.Done():
			c.close()
			return nil, ctx.Err()
		}
	}
}

func newHubChannel(port js.Value) *hubChannel {
	c := &hubChannel{
		port: port, answered: wake.New(), sent: wake.New(),
		opened: make(chan direct.Fingerprint, 1), chunks: make(chan []byte, mostUnreadChunks), closed: make(chan struct{}),
	}
	stopMessages := on(port, "message", c.receive)
	c.close = sync.OnceFunc(func() {
		stopMessages()
		port.Call("postMessage", nil)
		port.Call("close")
		close(c.closed)
	})
	port.Call("start")
	return c
}

func (c *hubChannel) receive(event js.Value) {
	message := event.Get("data")
	switch message.Get("kind").String() {
	case "answered":
		c.answered.Raise()
	case "opened":
		var own direct.Fingerprint
		js.CopyBytesToGo(own[:], message.Get("bytes"))
		c.opened <- own // the page says this once
	case "sent":
		c.sent.Raise()
	case "chunk":
		c.queue(message.Get("bytes"))
	default:
		c.close()
	}
}

func (c *hubChannel) queue(chunk js.Value) {
	if chunk.Length() > direct.MaxChunk || len(c.chunks) == cap(c.chunks) {
		c.close()
		return
	}
	c.chunks <- toBytes(chunk)
}

// Read returns one chunk.
func (c *hubChannel) Read(buffer []byte) (int, error) {
	select {
	case chunk := <-c.chunks:
		return copy(buffer, chunk), nil
	case <-c.closed:
		return 0, io.EOF
	}
}

// Write waits until the browser is ready for more. So a slow hub fills the host's queue, which has a limit.
func (c *hubChannel) Write(chunk []byte) (int, error) {
	c.port.Call("postMessage", toArray(chunk))
	select {
	case <-c.sent:
		return len(chunk), nil
	case <-c.closed:
		return 0, errClosed
	}
}

func (c *hubChannel) Close() error {
	c.close()
	return nil
}

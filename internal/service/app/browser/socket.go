//go:build js

package browser

import (
	"context"
	"errors"
	"strings"
	"sync"
	"syscall/js"
	"time"

	"lifeboat/internal/host/transport"
	"lifeboat/internal/service/app/about"
)

// dialTimeout allows for Chromium, which holds a new socket back for up to 5 s after many have failed.
const dialTimeout = 8 * time.Second

var errClosed = errors.New("the connection is closed") // browsers never say why

// A socket is a transport.Link on the browser's own WebSocket. Go's WebSocket libraries would bring net/http
// with them, and the download must stay small.
type socket struct {
	ws      js.Value
	arrived chan struct{}
	closed  chan struct{}
	close   func()

	mu    sync.Mutex
	queue [][]byte // a browser cannot be told to wait; the server's pacing keeps this short
}

// Dial is a transport.Dialer.
func Dial(ctx context.Context, url string) (_ transport.Link, err error) {
	defer catch(&err)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if inFirefox() {
		if err := knock(ctx, url); err != nil {
			return nil, err
		}
	}
	ws := js.Global().Get("WebSocket").New(strings.Replace(url, "http", "ws", 1) + "/sync")
	ws.Set("binaryType", "arraybuffer")
	s := &socket{ws: ws, arrived: make(chan struct{}, 1), closed: make(chan struct{})}
	stopMessages := on(ws, "message", s.receive)
	stopClose := on(ws, "close", func(js.Value) { s.close() })
	s.close = sync.OnceFunc(func() {
		stopMessages()
		stopClose()
		ws.Call("close")
		close(s.closed)
	})
	opened := make(chan struct{})
	defer on(ws, "open", func(js.Value) { close(opened) })()
	select {
	case <-opened:
		return s, nil
	case <-s.closed:
		return nil, errClosed
	case <-ctx.Done():
		s.close()
		return nil, ctx.Err()
	}
}

// inFirefox says whether to knock before dialling. Firefox holds a new socket back for up to a minute after many to its address have failed,
// so it would be late for a rebuild. It does not hold back a fetch. Other browsers are spared that second handshake, on a channel that is then full.
func inFirefox() bool {
	return strings.Contains(js.Global().Get("navigator").Get("userAgent").String(), "Firefox/")
}

// knock returns once a server has given any answer at all.
func knock(ctx context.Context, url string) error {
	abort := js.Global().Get("AbortController").New()
	defer context.AfterFunc(ctx, func() { abort.Call("abort") })()
	options := map[string]any{"method": "HEAD", "mode": "no-cors", "cache": "no-store", "signal": abort.Get("signal")}
	if _, err := settle(js.Global().Call("fetch", url+about.Path, options)); err != nil {
		return errClosed
	}
	return nil
}

func (s *socket) receive(event js.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, toBytes(byteArray.New(event.Get("data"))))
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

func (s *socket) next() (message []byte, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return nil, false
	}
	message, s.queue = s.queue[0], s.queue[1:]
	return message, true
}

// Read returns every message that arrived before the socket closed, such as a server's refusal, and then fails.
func (s *socket) Read() ([]byte, error) {
	for open := true; ; {
		if message, ok := s.next(); ok {
			return message, nil
		}
		if !open {
			return nil, errClosed
		}
		select {
		case <-s.arrived:
		case <-s.closed:
			open = false
		}
	}
}

func (s *socket) Write(messages ...[]byte) (err error) {
	defer catch(&err)
	if s.ws.Get("readyState").Int() != s.ws.Get("OPEN").Int() {
		return errClosed
	}
	for _, message := range messages {
		s.ws.Call("send", toArray(message))
	}
	return nil
}

func (s *socket) Close() error {
	s.close()
	return nil
}

// Binding is nil: a browser shows no TLS secrets, and checks the certificate itself instead.
func (s *socket) Binding() []byte { return nil }

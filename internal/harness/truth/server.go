package truth

import (
	"context"
	"errors"
	"io"
	"sync"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link/pipe"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/storage/store/memstore"
)

const address = "https://site.test"

var errNoServer = errors.New("there is no server")

// must is for calls that fail only if the harness, or the product under it, is broken.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// A memoryHost runs a real server with no socket or disk. It is a control.Backend.
type memoryHost struct {
	clock clock.Source
	keys  io.Reader // seeded, since ties between records go by their ids
	root  trust.Secret
	cfg   server.Config
	store *memstore.Store
	files *memstore.FileCache

	mu       sync.Mutex
	server   *server.Server // nil while it is down
	links    map[server.Conn]phoneLink
	lastConn server.Conn
	cutOff   map[Writer]bool
}

type phoneLink struct {
	pipe.End
	phone Writer
}

func newMemoryHost(source clock.Source, keys io.Reader) *memoryHost {
	h := &memoryHost{clock: source, keys: keys, root: must(trust.NewSecret(keys)), links: map[server.Conn]phoneLink{}, cutOff: map[Writer]bool{}}
	h.cfg = server.Config{New: true, Addresses: []string{address}, Essential: record.EssentialKinds, Care: cases.Care(), Topics: topics.Of}
	h.start(true)
	h.cfg.New = false
	return h
}

// start runs the server again, or a blank one in its place.
func (h *memoryHost) start(blank bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if blank {
		h.store = memstore.New()
		h.files = memstore.NewFileCache()
		h.cfg.Identity = must(trust.NewServer(h.root, "truth", 0, h.keys))
	}
	h.server = must(server.Open(h.store, h.files, h.cfg, h.clock()))
}

func (h *memoryHost) stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.server = nil
}

// cut breaks a phone's link and refuses it another, or lets it dial again.
func (h *memoryHost) cut(phone Writer, off bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cutOff[phone] = off
	for conn, link := range h.links {
		if off && link.phone == phone {
			link.Close()
			delete(h.links, conn)
		}
	}
}

// Do calls f with the server, and then sends what the server has to send.
func (h *memoryHost) Do(_ context.Context, f func(*server.Server)) error { return h.do(f) }

// Peek is Do, as there is no disk to wait for.
func (h *memoryHost) Peek(_ context.Context, f func(*server.Server)) error { return h.do(f) }

// Role is a leader's.
func (*memoryHost) Role() serverhost.Role { return serverhost.Role{} }

func (h *memoryHost) do(f func(*server.Server)) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.server == nil {
		return errNoServer
	}
	f(h.server)
	for busy := true; busy; {
		out := h.server.Drain(h.clock())
		for _, send := range append(out.Urgent, out.Durable...) {
			h.send(send)
		}
		for _, job := range out.Jobs {
			job()()
		}
		busy = len(out.Jobs) > 0
	}
	return nil
}

func (h *memoryHost) send(send server.Send) {
	link, open := h.links[send.Conn]
	if open && send.Data != nil {
		_ = link.Write(send.Data) // the phone may have hung up
	}
	if open && send.Close {
		link.Close()
	}
}

func (h *memoryHost) dialer(phone Writer) transport.Dialer {
	return func(context.Context, string) (transport.Link, error) {
		const depth = 1 << 12
		var near, far pipe.End
		var conn server.Conn
		_ = h.do(func(s *server.Server) {
			if !h.cutOff[phone] {
				near, far = pipe.New(context.Background(), depth)
				h.lastConn++
				conn = h.lastConn
				h.links[conn] = phoneLink{far, phone}
				s.Accept(h.clock(), conn, nil)
			}
		})
		if conn == 0 {
			return nil, errNoServer
		}
		go func() {
			for message, err := far.Read(); err == nil; message, err = far.Read() {
				_ = h.do(func(s *server.Server) { s.Receive(h.clock(), conn, message) })
			}
			_ = h.do(func(s *server.Server) { s.Closed(h.clock(), conn) })
		}()
		return near, nil
	}
}

package serverhost

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/link/sendqueue"
	"lifeboat/internal/phonehost"
	"lifeboat/internal/server"
	"lifeboat/internal/store"
	"lifeboat/internal/wake"
)

const (
	tickEvery = 10 * time.Millisecond
	// jobsAhead is how many jobs the workers can see, so that they need not wait for the next drain.
	jobsAhead = 64
)

// A core runs one server.Server. Whoever has input takes the lock and feeds it; one goroutine drains it, another
// syncs the store, and workers run its jobs. Nothing that holds the lock waits for a disk or a peer.
type core struct {
	clock   clock.Source
	commits *committer
	input   wake.Signal
	jobs    chan server.Job
	cancel  context.CancelFunc
	stopped <-chan struct{}
	running sync.WaitGroup

	mu       sync.Mutex // guards all below
	server   *server.Server
	links    map[server.Conn]*sendqueue.Queue
	lastConn server.Conn
	barriers []chan error
}

func startCore(s *server.Server, st store.Store, source clock.Source, workers int, log *slog.Logger) *core {
	ctx, cancel := context.WithCancel(context.Background())
	c := &core{
		clock: source, commits: newCommitter(st, log), input: wake.New(), jobs: make(chan server.Job, jobsAhead),
		cancel: cancel, stopped: ctx.Done(), server: s, links: map[server.Conn]*sendqueue.Queue{},
	}
	c.input.Raise()
	c.running.Go(func() { c.pump(ctx) })
	c.running.Go(func() { c.commits.run(ctx) })
	// The server keeps no more long jobs under way than it has workers, and short ones must not queue behind them.
	for range 4 * workers {
		c.running.Go(func() { c.work(ctx) })
	}
	return c
}

// stop drops every link and returns once nothing touches the server or its store.
func (c *core) stop() {
	c.cancel()
	c.mu.Lock()
	c.server = nil
	c.dropLinks()
	c.mu.Unlock()
	c.running.Wait()
}

func (c *core) dropLinks() {
	for _, out := range c.links {
		out.Abandon()
	}
}

// feed calls f with the server to itself. It is false if the core has stopped.
func (c *core) feed(f func(*server.Server)) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.server == nil {
		return false
	}
	f(c.server)
	c.input.Raise()
	return true
}

// peek is feed for a caller whose panics are recovered, as a handler's are. A server that has panicked halfway
// through a change must not go on, so f runs on a goroutine of its own.
func (c *core) peek(f func(*server.Server)) error {
	fed := make(chan bool)
	go func() { fed <- c.feed(f) }()
	if !<-fed {
		return ErrUnavailable
	}
	return nil
}

// do is peek, and then waits until all that f saw or did is durable.
func (c *core) do(ctx context.Context, f func(*server.Server)) error {
	if err := c.commits.failure(); err != nil {
		return err
	}
	barrier := make(chan error, 1)
	err := c.peek(func(s *server.Server) {
		f(s)
		c.barriers = append(c.barriers, barrier)
	})
	if err != nil {
		return err
	}
	select {
	case err := <-barrier:
		return err
	case <-c.stopped:
		return ErrUnavailable
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serve feeds the server from a link until the link ends.
func (c *core) serve(conn phonehost.Link) {
	defer conn.Close()
	var id server.Conn
	open := c.feed(func(s *server.Server) {
		c.lastConn++
		id = c.lastConn
		c.links[id] = sendqueue.New(conn)
		s.Accept(c.clock(), id, conn.Binding())
	})
	for open {
		message, err := conn.Read()
		now := c.clock()
		open = err == nil && c.feed(func(s *server.Server) { s.Receive(now, id, message) })
	}
	c.feed(func(s *server.Server) {
		delete(c.links, id)
		s.Closed(c.clock(), id)
	})
}

func (c *core) work(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case job := <-c.jobs:
			finish := job()
			c.feed(func(*server.Server) { finish() })
		}
	}
}

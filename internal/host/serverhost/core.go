package serverhost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link/sendqueue"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/store"
)

const (
	tickEvery = 10 * time.Millisecond
	// jobsAhead is how many jobs the workers can see, so that they need not wait for the next drain.
	jobsAhead = 512
	// inputsAhead lets a link go on reading while the server is busy. Phones' speeds are judged by when messages come.
	inputsAhead = 512
	// mostUndrained is how many bytes of long messages the links may read beyond those that the server has dealt with. While its
	// disk hangs it deals with none. A short message never waits for room.
	mostUndrained = 32 << 20
	shortMessage  = 4 << 10
	// mostUnsent is how many bytes may wait for all the links together.
	mostUnsent = 128 << 20
)

// A core runs one server.Server. One goroutine feeds it its inputs and drains it, another syncs the store, and
// workers run its jobs. The first never waits for a sync or a peer, nor long for a read.
type core struct {
	clock   clock.Source
	log     *slog.Logger
	commits *committer
	inputs  chan func(*server.Server)
	room    *semaphore.Weighted // see mostUndrained
	unsent  *sendqueue.Pool
	jobs    chan server.Job
	ctx     context.Context // ends with the core
	cancel  context.CancelFunc
	stopped chan struct{} // closed once no more inputs will run
	running sync.WaitGroup
	callers otherReleases
	relays  relays
	// transferring is set while the server has long messages on the air, for which a rehearsal makes way.
	transferring atomic.Bool
	hooks

	// Only the pump and its inputs touch these.
	server    *server.Server
	links     map[server.Conn]*sendqueue.Queue
	lastConn  server.Conn
	undrained int64 // the room that the messages since the last drain hold
	barriers  []chan error
	pauses    pauseWatch
	hadPhones bool
}

// hooks are a core's ties to its host. The pump calls them.
type hooks struct {
	// hasPeers reports whether a server that could take over has ever answered.
	hasPeers func() bool
	// drained sees the server after each drain, before anything is sent.
	drained func(*server.Server)
	// turns times each turn, for the host and for the reads that the server makes.
	turns *turnWatch
	// turn is as Config.Turn.
	turn func(work func())
	// reserve is freed if a sync fails. It may be nil.
	reserve *reserve
}

func startCore(s *server.Server, st store.Store, source clock.Source, workers int, h hooks, log *slog.Logger) *core {
	ctx, cancel := context.WithCancel(context.Background())
	c := &core{
		clock: source, log: log, commits: newCommitter(st, h.reserve, log), inputs: make(chan func(*server.Server), inputsAhead),
		room: semaphore.NewWeighted(mostUndrained), unsent: sendqueue.NewPool(mostUnsent),
		jobs: make(chan server.Job, jobsAhead), ctx: ctx, cancel: cancel, stopped: make(chan struct{}),
		hooks: h, server: s, links: map[server.Conn]*sendqueue.Queue{},
	}
	c.running.Go(func() { c.pump(ctx) })
	c.running.Go(func() { c.commits.run(ctx) })
	// The server keeps as many long jobs of each of four kinds under way as it has workers. Short ones must not queue behind them.
	for range 6 * workers {
		c.running.Go(func() { c.work(ctx) })
	}
	return c
}

// stop drops every link and returns once nothing touches the server or its store.
func (c *core) stop() {
	c.cancel()
	c.running.Wait()
}

func (c *core) dropLinks() {
	for _, out := range c.links {
		out.Abandon()
	}
}

// feed has f called with the server to itself, unless the core stops first.
func (c *core) feed(f func(*server.Server)) {
	select {
	case c.inputs <- f:
	case <-c.stopped:
	}
}

// peek has f called once all that has been stamped is committed, and waits for it.
func (c *core) peek(ctx context.Context, f func(*server.Server)) error {
	return c.await(ctx, func(s *server.Server) {
		s.Commit()
		f(s)
	})
}

// await is feed, and waits for f. It gives up about a second after ctx has ended or the loop has hung, and f is then never
// called. Once f has been called, it gives up only if f itself hangs.
func (c *core) await(ctx context.Context, f func(*server.Server)) error {
	var claimed atomic.Bool // by the loop to call f, or by the caller to withdraw it
	done := make(chan struct{})
	input := func(s *server.Server) {
		if !claimed.Swap(true) {
			f(s)
			close(done)
		}
	}
	inputs := c.inputs
	// One look is not enough to give up on, since the whole process may have been frozen.
	for overdue := false; ; {
		select {
		case inputs <- input:
			inputs = nil
		case <-done:
			return nil
		case <-c.stopped:
			return ErrUnavailable
		case <-time.After(giveUpEvery):
			hung := c.turns.over(hungAfter)
			late := hung != nil || ctx.Err() != nil
			if overdue && late && (!claimed.Swap(true) || hung != nil) {
				return cmp.Or(hung, c.turns.over(stuckAfter), ctx.Err())
			}
			overdue = late
		}
	}
}

// do is peek, and then waits until all that f saw or did is durable.
func (c *core) do(ctx context.Context, f func(*server.Server)) error {
	if err := c.commits.failure(); err != nil && (!onlyReading(ctx) || !errors.Is(err, errReserveSpent)) {
		return err
	}
	barrier := make(chan error, 1)
	err := c.peek(ctx, func(s *server.Server) {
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
func (c *core) serve(conn transport.Link) {
	defer conn.Close()
	var id server.Conn
	err := c.await(context.Background(), func(s *server.Server) {
		c.lastConn++
		id = c.lastConn
		c.links[id] = c.unsent.New(conn)
		s.Accept(c.clock(), id, conn.Binding())
	})
	for first := true; err == nil; first = false {
		var message []byte
		message, err = conn.Read()
		if err == nil && !c.relays.take(id, message) {
			if first {
				c.callers.hear(message, time.Now())
			}
			err = c.receive(id, message)
		}
	}
	c.feed(func(s *server.Server) {
		delete(c.links, id)
		c.relays.forget(id)
		s.Closed(c.clock(), id)
	})
}

// receive feeds the server a message, once there is room for it. It fails if the core stops first.
func (c *core) receive(from server.Conn, message []byte) error {
	now, room := c.clock(), int64(0)
	if len(message) > shortMessage {
		room = int64(len(message))
		if err := c.room.Acquire(c.ctx, room); err != nil {
			return err
		}
	}
	c.feed(func(s *server.Server) {
		c.undrained += room
		s.Receive(now, from, message)
	})
	return nil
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

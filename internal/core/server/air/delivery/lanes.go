package delivery

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A Lane is one of the queues down to each session.
type Lane = transfer.Kind

// The lanes, the most urgent first.
const (
	Prompt     = transfer.Prompt     // receipts, indexes, and the word that a write is safe
	Express    = transfer.Express    // copies of live writes
	Reading    = transfer.Reading    // charts that staff have opened
	Listing    = transfer.Listing    // the list of charts in use, and urgent news
	Gathering  = transfer.Gathering  // urgent batches of charts
	Bulk       = transfer.Bulk       // copies of backlogs, and those that replace lost ones
	Completing = transfer.Completing // other news, and other batches
	Routine    = transfer.Routine    // periodic syncs
	Blobs      = transfer.Blobs      // copies of large bodies
	LaneCount  = Blobs + 1
)

// A message up to its lane's size goes at once, unless it is in a burst, and a larger one is paced. A sync can be many small messages to many
// phones, which together would fill a slow channel.
var unpacedBytes = [LaneCount]int{
	Prompt: 12 << 10, Express: 12 << 10, Reading: 12 << 10, Listing: 12 << 10, Gathering: 4 << 10, Bulk: 256, Completing: 256, Routine: 256, Blobs: 256,
}

// promptJobs is how many receipts and indexes may be in the making. They are small, and jobs start only once in a turn of
// the server's loop. A busy loop may turn ten times a second, while a large site needs a thousand receipts in that time.
const promptJobs = 256

// roomForLarge is how many bytes of long messages may be on their way before a large one waits. Every phone may
// open a chart of photos at once, and the channel takes minutes to carry them.
const roomForLarge = 32 << 20

// heavyBytes is more than an ordinary page's bodies. Sealing takes several times its bytes in memory, so each lane makes
// only one message at a time from more than this.
const heavyBytes = 6 << 20

// A Host is what Lanes need of their server.
type Host interface {
	// Prepare is called just before a message goes, so that the client can be sent the roster records that check it.
	Prepare(c *clients.Session)
	// Send sends a short message, once all that the server has stored so far is on its disk.
	Send(c *clients.Session, data []byte)
	// Failed must end the connection of a message that could not be built.
	Failed(c *clients.Session, err error)
}

// Lanes are all the messages that are waiting to be built or sent.
type Lanes struct {
	// HolderKey gives the key of the runs that go to phones which may not read them.
	HolderKey func() *run.Key

	host      Host
	clock     *sitetime.Clock
	transfers *transfer.Scheduler
	history   *history.History
	workers   int

	lanes    clients.Notes[*clients.Session, [LaneCount]lane]
	waiting  [LaneCount]clients.Queue // the sessions with something in each lane, in the order that they began to wait
	building [LaneCount]int           // how many jobs are under way
	heavy    [LaneCount]bool          // whether one of those is for a heavy message
}

type lane struct {
	messages []Message
	busy     bool          // one more is being built or sent
	sentAt   time.Duration // when the last one went
	added    Ticket        // how many messages have ever been queued
}

func (l *lane) idle() bool { return !l.busy && len(l.messages) == 0 }

// next takes the first message, and clears its place: a message can hold a whole page in memory, and an idle phone's
// lane would keep that alive.
func (l *lane) next() Message {
	m := l.messages[0]
	l.messages[0] = Message{}
	l.messages = l.messages[1:]
	return m
}

// NewLanes makes empty lanes, for a host that runs so many jobs at once.
func NewLanes(host Host, clock *sitetime.Clock, transfers *transfer.Scheduler, h *history.History, workers int) *Lanes {
	return &Lanes{host: host, clock: clock, transfers: transfers, history: h, workers: workers}
}

func (d *Lanes) lane(c *clients.Session, which Lane) *lane { return &d.lanes.Of(c)[which] }

// Add queues messages for a session.
func (d *Lanes) Add(c *clients.Session, which Lane, messages ...Message) {
	if len(messages) == 0 {
		return
	}
	l := d.lane(c, which)
	l.messages = append(l.messages, messages...)
	l.added += Ticket(len(messages))
	d.waiting[which].Add(c)
}

// Undelivered is how many messages of a session's lane are waiting or on their way.
func (d *Lanes) Undelivered(c *clients.Session, which Lane) int {
	l := d.lane(c, which)
	if l.busy {
		return len(l.messages) + 1
	}
	return len(l.messages)
}

// A Ticket is a message's number in its lane, counting from one.
type Ticket int

// LastTicket is that of the message that was last put in a session's lane.
func (d *Lanes) LastTicket(c *clients.Session, which Lane) Ticket { return d.lane(c, which).added }

// Delivered reports whether a message has left its lane: it has been sent to its end, or cancelled.
func (d *Lanes) Delivered(c *clients.Session, which Lane, t Ticket) bool {
	return t <= d.LastTicket(c, which)-Ticket(d.Undelivered(c, which))
}

// Idle reports whether all that was put in a session's lane has gone.
func (d *Lanes) Idle(c *clients.Session, which Lane) bool { return d.lane(c, which).idle() }

// IdleFor is how long ago that was, or zero if the lane is not idle. What goes in other lanes makes no difference.
func (d *Lanes) IdleFor(c *clients.Session, which Lane) time.Duration {
	if l := d.lane(c, which); l.idle() {
		return d.clock.Now.Mono - l.sentAt
	}
	return 0
}

// Waiting is the sessions whose lane was not idle at the last Start, or has had a message since.
func (d *Lanes) Waiting(which Lane) []*clients.Session { return d.waiting[which] }

// Cancel drops the messages of a session's lane that have not been started.
func (d *Lanes) Cancel(c *clients.Session, which Lane) { d.lane(c, which).messages = nil }

// Reset drops all that was queued for a session, at the end of its connection or of the term.
func (d *Lanes) Reset(c *clients.Session) { d.lanes.Reset(c) }

// Downloaded frees a lane whose paced message has been sent to its end.
func (d *Lanes) Downloaded(c *clients.Session, which Lane) {
	l := d.lane(c, which)
	l.busy = false
	l.sentAt = d.clock.Now.Mono
}

// A Job builds one message, on any goroutine. Its result must be given to Finish.
type Job = func() Built

// Built is a message that has been encoded, or has failed to be.
type Built struct {
	to      *clients.Session
	lane    Lane
	term    event.Term
	message Message
	asSent  Message // the same, but encrypted if the phone may not read it
	data    []byte
	err     error
}

// Start sends one lane's quick messages, and returns jobs for as many others as the channel will soon take.
// During a rebuild, phones' routine syncs wait.
func (d *Lanes) Start(which Lane, rebuilding bool) (jobs []Job) {
	if len(d.waiting[which]) == 0 {
		return nil
	}
	allowed := d.jobsAllowed(which)
	d.waiting[which].Serve(func(c *clients.Session) bool {
		lanes := d.lanes.Of(c)
		l := &lanes[which]
		if l.busy {
			return false
		}
		wired := c.Client.Wired
		if which == Routine && rebuilding && !wired || which != Prompt && !lanes[Prompt].idle() {
			return l.idle()
		}
		for !c.Closed && !l.busy && len(l.messages) > 0 {
			first := l.messages[0]
			if first.Quick {
				d.send(d.take(c, which).encode())
				continue
			}
			if len(jobs) >= allowed && !wired || first.Large && d.transfers.DownloadBytes(which) >= roomForLarge || first.Heavy && d.heavy[which] {
				break
			}
			jobs = append(jobs, d.take(c, which).encode)
			l.busy = true
			d.building[which]++
			d.heavy[which] = d.heavy[which] || first.Heavy
		}
		return l.idle()
	})
	return jobs
}

func (d *Lanes) jobsAllowed(which Lane) int {
	if which == Prompt {
		return promptJobs - d.building[which]
	}
	allowed := 2*d.workers - d.building[which]
	if which >= Bulk {
		allowed = min(allowed, allowed+d.transfers.Air().Depth()-d.transfers.Downloads(which))
	}
	return allowed
}

// take removes the first message of a lane, which has yet to be encoded.
func (d *Lanes) take(c *clients.Session, which Lane) Built {
	b := Built{to: c, lane: which, term: d.history.Term(), message: d.lane(c, which).next()}
	b.asSent = b.message
	if !c.Client.Member.Role.Reads() {
		b.asSent = b.message.encrypted(d.HolderKey())
	}
	return b
}

func (b Built) encode() Built {
	b.data, b.err = b.asSent.encode()
	return b
}

// Finish sends what a job has built, unless its connection or its term has ended.
func (d *Lanes) Finish(b Built) {
	d.building[b.lane]--
	d.heavy[b.lane] = d.heavy[b.lane] && !b.message.Heavy
	if b.to.Closed || b.term != d.history.Term() {
		return
	}
	d.lane(b.to, b.lane).busy = false
	d.send(b)
}

func (d *Lanes) send(b Built) {
	c := b.to
	if b.err != nil {
		d.retryOrFail(b)
		return
	}
	d.host.Prepare(c)
	c.Awaited = d.clock.Now.Mono
	d.lane(c, b.lane).sentAt = d.clock.Now.Mono
	if len(b.data) <= unpacedBytes[b.lane] && !d.transfers.InBurst(d.clock.Now.Mono, c.Peer, b.lane, len(b.data)) {
		d.host.Send(c, b.data)
		return
	}
	d.lane(c, b.lane).busy = true
	if b.message.Idle {
		d.transfers.DownloadWhenIdle(c.Peer, b.lane, b.data)
	} else {
		d.transfers.Download(c.Peer, b.lane, b.data)
	}
}

// retryOrFail queues a message again if its run could not be read only because a better one has replaced it.
func (d *Lanes) retryOrFail(b Built) {
	if damaged, ok := errors.AsType[DamagedError](b.err); ok {
		if better, ok := d.history.Runs.Successor(*damaged.Item); ok {
			*damaged.Item = better
			l := d.lane(b.to, b.lane)
			l.messages = slices.Insert(l.messages, 0, b.message)
			return
		}
	}
	d.host.Failed(b.to, b.err)
}

package radio

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	packetBytes  = 1460
	controlBytes = 60 // the airtime of a packet that opens or closes a connection
)

// Config describes a channel.
type Config struct {
	MbitS      float64 // shared by all stations and both directions; 0 is no limit
	RTT        time.Duration
	Loss       float64 // the chance, below 1, that a transmission must be repeated
	QueueBytes int
	Contention float64 // the rate is divided by 1 + Contention × stations waiting
	WifiServer bool    // the server is on the air too, so each packet crosses twice
}

// A Channel carries one packet at a time, from one first-in first-out queue. When that is full, senders wait, and
// take turns to add a packet each.
type Channel struct {
	network     *Network
	normal, cfg Config
	down        bool
	random      *rand.Rand
	timer       *time.Timer
	counters    Counters

	turns   []*flow          // those with packets that are not yet in the queue
	queue   []packet         // the first is on the air
	queued  int              // bytes
	airtime time.Duration    // of the packet on the air
	flying  []packet         // sent, and not yet arrived
	waiting map[*Station]int // each station's packets, in either direction, that are not yet sent
}

type packet struct {
	flow *flow
	data []byte    // nil opens or closes the connection
	due  time.Time // when it leaves the air, and then when it arrives
}

func (p packet) size() int { return cmp.Or(len(p.data), controlBytes) }

// SetDown stops all traffic, or lets it go on. Connections are not told.
func (c *Channel) SetDown(down bool) { c.network.with(func() { c.down = down }) }

// Degrade changes the rate and the loss until Restore. A zero leaves that setting as it normally is.
func (c *Channel) Degrade(mbitS, loss float64) {
	c.network.with(func() {
		c.advance()
		c.cfg.MbitS, c.cfg.Loss = cmp.Or(mbitS, c.normal.MbitS), cmp.Or(loss, c.normal.Loss)
	})
}

// Restore ends Degrade.
func (c *Channel) Restore() { c.Degrade(0, 0) }

// Counters is the channel's traffic so far.
func (c *Channel) Counters() Counters { return c.network.read(&c.counters) }

// submit takes a flow's next packets.
func (c *Channel) submit(f *flow, packets []packet) {
	c.advance()
	if len(f.unsent) == 0 {
		c.turns = append(c.turns, f)
	}
	f.unsent = append(f.unsent, packets...)
	c.waiting[f.link.station] += len(packets)
	c.refill(time.Now())
	c.advance()
}

// advance plays out all that has happened by now, and sets the timer for what comes next.
func (c *Channel) advance() {
	now := time.Now()
	for len(c.queue) > 0 && !c.queue[0].due.After(now) {
		c.refill(c.finish())
	}
	for len(c.flying) > 0 && !c.flying[0].due.After(now) {
		p := shift(&c.flying)
		p.flow.arrive(p)
	}
	var next time.Time
	for _, list := range [...][]packet{c.queue, c.flying} {
		if len(list) > 0 && (next.IsZero() || list[0].due.Before(next)) {
			next = list[0].due
		}
	}
	if !next.IsZero() {
		c.timer.Reset(next.Sub(now))
	}
}

// finish takes the first packet off the air, and returns the moment at which that happened.
func (c *Channel) finish() time.Time {
	p := shift(&c.queue)
	ended, station := p.due, p.flow.link.station
	c.queued -= p.size()
	c.leave(station, 1)
	for _, counters := range [...]*Counters{&c.counters, &c.network.total} {
		counters.add(p, c.airtime)
	}
	if !c.network.instant {
		p.due = ended.Add(c.cfg.RTT / 2)
	}
	c.flying = append(c.flying, p)
	return ended
}

// refill lets senders into the queue by turns, and puts a packet on the air if none is.
func (c *Channel) refill(at time.Time) {
	for len(c.turns) > 0 && (len(c.queue) == 0 || c.queued+c.turns[0].unsent[0].size() <= c.cfg.QueueBytes) {
		f := shift(&c.turns)
		if f.ctx.Err() != nil {
			c.leave(f.link.station, len(f.unsent))
			f.unsent = nil
			continue
		}
		p := shift(&f.unsent)
		c.queue, c.queued = append(c.queue, p), c.queued+p.size()
		if len(f.unsent) > 0 {
			c.turns = append(c.turns, f)
		}
		if len(f.unsent) == sendPackets-1 {
			f.room.Raise()
		}
	}
	if len(c.queue) > 0 && c.queue[0].due.IsZero() {
		c.airtime, c.queue[0].due = c.cost(c.queue[0]), at
		if !c.network.instant {
			c.queue[0].due = at.Add(c.airtime)
		}
	}
}

func (c *Channel) leave(s *Station, packets int) {
	if c.waiting[s] -= packets; c.waiting[s] == 0 {
		delete(c.waiting, s)
	}
}

// cost is how long a packet holds the channel.
func (c *Channel) cost(p packet) time.Duration {
	rate := c.cfg.MbitS
	if slow := p.flow.link.slowMbitS; slow > 0 && (rate == 0 || slow < rate) {
		rate = slow
	}
	seconds := c.crossing(p, rate)
	if c.cfg.WifiServer {
		seconds += c.crossing(p, c.cfg.MbitS)
	}
	return time.Duration(seconds * (1 + c.cfg.Contention*float64(len(c.waiting))) * float64(time.Second))
}

// crossing is the seconds that one hop takes, with its repeats.
func (c *Channel) crossing(p packet, mbitS float64) float64 {
	if mbitS == 0 {
		return 0
	}
	tries := 1
	for c.random.Float64() < c.cfg.Loss {
		tries++
	}
	return float64(tries*p.size()*8) / (mbitS * 1e6)
}

func shift[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}

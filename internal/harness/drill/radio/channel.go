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
	QueueBytes int     // of the one queue that a channel without Wifi has
	Contention float64 // the rate is divided by 1 + Contention × stations waiting
	WifiServer bool    // the server is on the air too, so each of its packets crosses twice
	Wifi       *Wifi   // nil is a plain channel, on which only bytes take time
}

// A Channel carries one turn at a time, whoever sends it. Its medium says whose turn is next, and what that costs.
type Channel struct {
	network     *Network
	normal, cfg Config
	down        bool
	random      *rand.Rand
	timer       *time.Timer
	counters    Counters
	medium      medium
	allowance   allowance
	wires       *Channel // carries its wired stations' hops; nil until there is one
	accessPoint *Channel // the channel whose wires this is, if it is such

	onAir   *turn            // nil while the air is idle
	flying  []packet         // sent, and not yet arrived
	waiting map[*Station]int // each station's packets, in either direction, that are not yet sent
}

// A medium shares a channel's air among the flows that have something to send.
type medium interface {
	// offer is told of a flow that had no unsent packets, and now has some.
	offer(f *flow, now time.Time)
	// take gives the turn that starts at a moment when the air is idle, or nil if nobody can send then.
	take(at time.Time) *turn
	// resumes is when take will next have a turn, if only time stands in its way. It is zero otherwise.
	resumes() time.Time
}

// A turn is one use of the air: packets of one flow, which all arrive together.
type turn struct {
	packets []packet
	airtime time.Duration
	flight  time.Duration // from its end to its arrival
	ends    time.Time
}

type packet struct {
	flow *flow
	data []byte    // nil opens or closes the connection
	due  time.Time // when it arrives, once it has been sent
}

func (p packet) size() int { return cmp.Or(len(p.data), controlBytes) }

// SetDown stops all traffic, or lets it go on. Connections are not told.
func (c *Channel) SetDown(down bool) { c.network.with(func() { c.down = down }) }

// Degrade changes the rate and the loss until Restore. A zero leaves that setting as it normally is.
func (c *Channel) Degrade(mbitS, loss float64) {
	c.network.with(func() {
		c.advance()
		c.cfg.MbitS = cmp.Or(mbitS, c.normal.MbitS)
		c.cfg.Loss = cmp.Or(loss, c.normal.Loss)
	})
}

// Restore ends Degrade.
func (c *Channel) Restore() { c.Degrade(0, 0) }

// Counters is the channel's traffic so far.
func (c *Channel) Counters() Counters { return c.network.read(&c.counters) }

// cable is where the hops of the channel's wired stations go. It has no limit. The caller holds the lock.
func (c *Channel) cable() *Channel {
	if c.wires == nil {
		c.wires = c.network.addChannel(Config{QueueBytes: 1 << 20})
		c.wires.accessPoint = c
	}
	return c.wires
}

// submit takes a flow's next packets.
func (c *Channel) submit(f *flow, packets []packet) {
	now := time.Now()
	c.playUntil(now)
	wasIdle := len(f.unsent) == 0
	f.unsent = append(f.unsent, packets...)
	if c.waiting[f.link.station] == 0 {
		f.link.station.pendingTo = now
	}
	c.waiting[f.link.station] += len(packets)
	if wasIdle {
		c.medium.offer(f, now)
	}
	if c.onAir == nil {
		c.start(now)
	}
	c.advance()
}

// advance plays out all that has happened by now, and sets the timer for what comes next.
func (c *Channel) advance() {
	now := time.Now()
	c.playUntil(now)
	next := c.nextOnAir()
	if len(c.flying) > 0 && (next.IsZero() || c.flying[0].due.Before(next)) {
		next = c.flying[0].due
	}
	if !next.IsZero() {
		c.timer.Reset(next.Sub(now))
	}
}

func (c *Channel) playUntil(now time.Time) {
	for at := c.nextOnAir(); !at.IsZero() && !at.After(now); at = c.nextOnAir() {
		if c.onAir != nil {
			c.finish()
		}
		c.start(at)
	}
	for len(c.flying) > 0 && !c.flying[0].due.After(now) {
		p := shift(&c.flying)
		p.flow.arrive(p)
	}
}

// nextOnAir is when a turn next ends or starts, or zero if none will.
func (c *Channel) nextOnAir() time.Time {
	if c.onAir != nil {
		return c.onAir.ends
	}
	return c.medium.resumes()
}

// start puts the next turn on the air, if there is one.
func (c *Channel) start(at time.Time) {
	c.onAir = c.medium.take(at)
	if c.onAir != nil {
		c.onAir.ends = c.after(at, c.onAir.airtime)
		if c.network.instant {
			c.allowance.spend(c.onAir)
		}
	}
}

// finish takes the turn off the air.
func (c *Channel) finish() {
	t := c.onAir
	c.onAir = nil
	station := t.packets[0].flow.link.station
	station.lastTurn = t.ends
	station.counters.Pending += max(t.ends.Sub(station.pendingTo), 0)
	station.pendingTo = t.ends
	c.leave(station, len(t.packets))
	c.counters.add(t)
	c.network.total.add(t)
	station.counters.add(t)
	if charged := t.packets[0].flow.charged; charged != nil {
		charged.Add(int64(t.airtime))
	}
	for _, p := range t.packets {
		p.due = c.after(t.ends, t.flight)
		c.flying = append(c.flying, p)
	}
}

// after adds a delay to a time, unless the network is in fast-forward.
func (c *Channel) after(t time.Time, delay time.Duration) time.Time {
	if c.network.instant {
		return t
	}
	return t.Add(delay)
}

// discardIfDead drops the unsent packets of a flow that has been killed, and reports whether it was.
func (c *Channel) discardIfDead(f *flow) bool {
	if f.ctx.Err() == nil {
		return false
	}
	c.leave(f.link.station, len(f.unsent))
	f.unsent = nil
	return true
}

func (c *Channel) leave(s *Station, packets int) {
	c.waiting[s] -= packets
	if c.waiting[s] == 0 {
		delete(c.waiting, s)
	}
}

// rateOf is the Mbit/s at which a link's packets cross the air, or 0 for no limit.
func (c *Channel) rateOf(l *link) float64 {
	if l.slowMbitS > 0 && (c.cfg.MbitS == 0 || l.slowMbitS < c.cfg.MbitS) {
		return l.slowMbitS
	}
	return c.cfg.MbitS
}

// crossing is the seconds that one packet takes over one hop, with its repeats.
func (c *Channel) crossing(bytes int, mbitS float64) float64 {
	if mbitS == 0 {
		return 0
	}
	tries := 1
	for c.random.Float64() < c.cfg.Loss {
		tries++
	}
	return float64(tries*bytes*8) / (mbitS * 1e6)
}

// contended is how long so many seconds of sending take among the stations that are now waiting.
func (c *Channel) contended(seconds float64) time.Duration {
	return time.Duration(seconds * (1 + c.cfg.Contention*float64(len(c.waiting))) * float64(time.Second))
}

func shift[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}

package sim

import (
	"hash/crc64"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/trust"
)

const retryStuckEvery = 4 * tickEvery

// A radio is how one phone or server stands to the network. Each fault is a count, since faults overlap.
type radio struct {
	side       int
	offline    int // its connections end at once
	blackholed int // they hang
	deaf       int // it gets no replies
	garbled    int // history that crosses its links has bits flipped
	isolated   int // it reaches no other phone
	serverless int // it reaches only other phones
	swallows   int // as a hub, it passes nothing on
	lies       int // as a hub, it says that holders have what it never sent them
	slowBy     time.Duration
	kbit       int // what its link carries each way in a second, or zero for no limit
	server     bool
	remote     int // a server that only other servers reach
}

func (w *World) reaches(a, b *radio) bool {
	if a.serverless > 0 && b.server || a.remote > 0 && !b.server || b.remote > 0 && !a.server {
		return false
	}
	return w.channelDown == 0 && a.side == b.side && a.offline+a.blackholed+b.offline+b.blackholed == 0
}

// A link is one connection. Like TCP it keeps its order, and holds messages up while there is no route.
type link struct {
	followedAtDial trust.Lineage // the kit that was in force on the client when it dialled

	world    *World
	conn     server.Conn
	client   *client
	opened   time.Duration
	welcomed bool
	leader   *leader
	up, down pipe
	asks     map[uint32]bool           // the transfers that carry history up
	incoming map[uint32]*wire.Assembly // the long messages that are on their way down
	reports  []standing                // of the phone, at each report that is on its way
	revoked  bool                      // so the server's roster said of the client, after the last batch
	shunned  bool                      // and after the one before
}

// A pipe is one direction of a connection.
type pipe struct {
	world     *World
	radio     *radio      // the phone's, which sets the delay
	stuck     func() bool // there is no route just now
	abandoned func() bool // one end has given up, so what is stuck never arrives
	queue     []packet
	busyUntil time.Duration // when the last of the queue will have been on the air
	moving    bool
	closed    bool // nothing more is sent
	deliver   func(data []byte)
}

// A packet with no data ends the connection.
type packet struct {
	data []byte
	due  time.Duration
}

func (w *World) connect(c *client, l *leader) *link {
	l.lastConn++
	k := &link{world: w, conn: l.lastConn, client: c, leader: l, opened: w.now, asks: map[uint32]bool{}, followedAtDial: c.engine.Roster().Kit()}
	cutOff := func() bool { return !w.reaches(c.radio, &l.machine.radio) }
	k.up = pipe{world: w, radio: c.radio, stuck: cutOff, abandoned: func() bool { return l.ended || c.link != k }}
	k.down = k.up
	k.down.stuck = func() bool { return cutOff() || c.radio.deaf > 0 }
	k.up.deliver = func(data []byte) {
		data = k.tap(&k.up, data)
		l.whenAwake(func() { l.receive(k, data) })
	}
	k.down.deliver = func(data []byte) {
		data = k.tap(&k.down, data)
		c.whenAwake(func() { c.receive(k, data) })
	}
	return k
}

// tap logs a message as it arrives, and returns it as the link's faults leave it.
func (k *link) tap(p *pipe, data []byte) []byte {
	k.logMessage(p, data)
	return k.tamper(p, data)
}

func (p *pipe) send(data []byte) {
	if p.closed {
		return
	}
	w := p.world
	p.closed = data == nil
	p.busyUntil = max(p.busyUntil, w.now)
	if p.radio.kbit > 0 {
		p.busyUntil += time.Duration(8*len(data)) * time.Millisecond / time.Duration(p.radio.kbit)
	}
	p.queue = append(p.queue, packet{data, p.busyUntil + time.Millisecond + w.upTo(w.latency+w.slowBy+p.radio.slowBy)})
	if !p.moving {
		p.moving = true
		p.move()
	}
}

// move delivers what is due, and comes back for the rest.
func (p *pipe) move() {
	w := p.world
	for len(p.queue) > 0 {
		next := p.queue[0]
		stuck := p.stuck()
		switch {
		case next.due > w.now:
			w.after(next.due-w.now, p.move)
			return
		case stuck && (p.closed || p.abandoned()):
			p.queue = nil
			p.closed = true
		case stuck:
			w.after(retryStuckEvery, p.move)
			return
		default:
			p.queue = p.queue[1:]
			w.digest = crc64.Update(w.digest+uint64(w.now), digestTable, next.data)
			p.deliver(next.data)
		}
	}
	p.moving = false
}

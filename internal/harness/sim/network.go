package sim

import (
	"hash/crc64"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
)

const retryStuckEvery = 4 * tickEvery

// A radio is how one phone or server stands to the network. Each fault is a count, since faults overlap.
type radio struct {
	side       int
	offline    int // its connections end at once
	blackholed int // they hang
	deaf       int // it gets no replies
	garbled    int // history that crosses its links has bits flipped
	slowBy     time.Duration
	server     bool
	remote     int // a server that only other servers reach
}

func (w *World) reaches(a, b *radio) bool {
	if a.remote > 0 && !b.server || b.remote > 0 && !a.server {
		return false
	}
	return w.channelDown == 0 && a.side == b.side && a.offline+a.blackholed+b.offline+b.blackholed == 0
}

// A link is one connection. Like TCP it keeps its order, and holds messages up while there is no route.
type link struct {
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

type pipe struct {
	queue   []packet
	moving  bool
	closed  bool // nothing more is sent
	deliver func(data []byte)
}

// A packet with no data ends the connection.
type packet struct {
	data []byte
	due  time.Duration
}

func (w *World) connect(c *client, l *leader) *link {
	l.lastConn++
	k := &link{world: w, conn: l.lastConn, client: c, leader: l, opened: w.now, asks: map[uint32]bool{}}
	k.up.deliver = func(data []byte) { l.whenAwake(func() { l.receive(k, data) }) }
	k.down.deliver = func(data []byte) { c.whenAwake(func() { c.receive(k, data) }) }
	return k
}

func (k *link) send(p *pipe, data []byte) {
	if p.closed {
		return
	}
	w := k.world
	p.closed = data == nil
	p.queue = append(p.queue, packet{data, w.now + time.Millisecond + w.upTo(w.latency+w.slowBy+k.client.radio.slowBy)})
	if !p.moving {
		p.moving = true
		k.move(p)
	}
}

// move delivers what is due, and comes back for the rest.
func (k *link) move(p *pipe) {
	w := k.world
	for len(p.queue) > 0 {
		next := p.queue[0]
		stuck := !w.reaches(k.client.radio, &k.leader.machine.radio) || p == &k.down && k.client.radio.deaf > 0
		switch {
		case next.due > w.now:
			w.after(next.due-w.now, func() { k.move(p) })
			return
		case stuck && (p.closed || k.leader.ended || k.client.link != k):
			p.queue = nil
			p.closed = true
		case stuck:
			w.after(retryStuckEvery, func() { k.move(p) })
			return
		default:
			p.queue = p.queue[1:]
			w.digest = crc64.Update(w.digest+uint64(w.now), digestTable, next.data)
			k.logMessage(p, next.data)
			p.deliver(k.tamper(p, next.data))
		}
	}
	p.moving = false
}

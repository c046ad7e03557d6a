package mesh

import (
	"math"
	"time"
)

// A channel is the drill's Wi-Fi with no goroutines or chance, so that a test of a crowd ends alike on any machine.
// Each direction of each connection has a queue to the access point and one from it, and the queues take turns.
type channel struct {
	now   time.Duration
	ready []*queue
	down  bool
	mbitS float64
	busy  time.Duration // the airtime so far
	// delay is how long a message takes to reach a phone's engine once it has crossed, for a radio that dozes and a slow processor.
	delay    time.Duration
	arriving []arrival // in order of time
}

type arrival struct {
	at     time.Duration
	arrive func()
}

type radio struct {
	slow  bool // it runs at 2 Mbit/s, whatever the channel's rate
	wired bool // its hop takes no air
}

type queue struct {
	*radio
	onward  *queue // nil if this one is from the access point
	waiting []packet
}

type packet struct {
	bytes, sent int
	arrive      func()
}

func pathBetween(from, to *radio) *queue { return &queue{radio: from, onward: &queue{radio: to}} }

func (c *channel) send(q *queue, bytes int, arrive func()) {
	if q.wired {
		c.passOn(q, packet{bytes: bytes, arrive: arrive})
		return
	}
	if len(q.waiting) == 0 {
		c.ready = append(c.ready, q)
	}
	q.waiting = append(q.waiting, packet{bytes: bytes, arrive: arrive})
}

func (c *channel) playUntil(end time.Duration) {
	for c.now < end {
		switch next := c.arriving; {
		case len(next) > 0 && next[0].at <= c.now:
			c.arriving = next[1:]
			next[0].arrive()
		case len(c.ready) > 0 && !c.down:
			c.turn()
		case len(next) > 0:
			c.now = min(next[0].at, end)
		default:
			c.now = end
		}
	}
}

func (c *channel) turn() {
	const packetBytes, headerBytes = 1460, 90
	q := c.ready[0]
	access, perByte := 140*time.Microsecond, time.Duration(8000/c.mbitS)
	room := packetBytes * max(1, int(4*time.Millisecond/(perByte*(packetBytes+headerBytes))))
	if q.slow {
		room, access, perByte = packetBytes, 10*access, 4*time.Microsecond
	}
	var done []packet
	bytes := 0
	for len(q.waiting) > 0 && bytes < room {
		p := &q.waiting[0]
		n := min(p.bytes-p.sent, room-bytes)
		if bytes, p.sent = bytes+n, p.sent+n; p.sent == p.bytes {
			done, q.waiting = append(done, *p), q.waiting[1:]
		}
	}
	collisions := 1 + 0.07*math.Log2(float64(1+len(c.ready)/2))
	took := time.Duration(collisions * float64(access+time.Duration(bytes+headerBytes)*perByte))
	c.now, c.busy = c.now+took, c.busy+took
	if c.ready = c.ready[1:]; len(q.waiting) > 0 {
		c.ready = append(c.ready, q)
	}
	for _, p := range done {
		c.passOn(q, p)
	}
}

func (c *channel) passOn(from *queue, p packet) {
	if from.onward != nil {
		c.send(from.onward, p.bytes, p.arrive)
	} else {
		c.arriving = append(c.arriving, arrival{c.now + c.delay, p.arrive})
	}
}

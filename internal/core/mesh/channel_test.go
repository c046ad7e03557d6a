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
}

type queue struct {
	slow    bool   // its phone's radio runs at 2 Mbit/s, and not 20
	onward  *queue // nil if this one is from the access point
	waiting []packet
}

type packet struct {
	bytes, sent int
	arrive      func()
}

func pathBetween(fromSlow, toSlow bool) *queue {
	return &queue{slow: fromSlow, onward: &queue{slow: toSlow}}
}

func (c *channel) send(q *queue, bytes int, arrive func()) {
	if len(q.waiting) == 0 {
		c.ready = append(c.ready, q)
	}
	q.waiting = append(q.waiting, packet{bytes: bytes, arrive: arrive})
}

func (c *channel) playUntil(end time.Duration) {
	for c.now < end && len(c.ready) > 0 && !c.down {
		c.turn()
	}
	c.now = max(c.now, end)
}

func (c *channel) turn() {
	const packetBytes, headerBytes = 1460, 90
	q := c.ready[0]
	room, access, perByte := 6*packetBytes, 140*time.Microsecond, 400*time.Nanosecond
	if q.slow {
		room, access, perByte = packetBytes, 10*access, 10*perByte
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
	c.now += time.Duration(collisions * float64(access+time.Duration(bytes+headerBytes)*perByte))
	if c.ready = c.ready[1:]; len(q.waiting) > 0 {
		c.ready = append(c.ready, q)
	}
	for _, p := range done {
		if q.onward != nil {
			c.send(q.onward, p.bytes, p.arrive)
		} else {
			p.arrive()
		}
	}
}

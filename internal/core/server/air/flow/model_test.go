package flow

import (
	"math/rand/v2"
	"slices"
	"time"
)

const ms = time.Millisecond

// A handset has endless bytes to send.
type handset struct {
	Link
	channel int
	mbit    float64
	trip    time.Duration
	sent    int
}

// A flight is a request on its way through a channel.
type flight struct {
	*Request
	pacer *Pacer
	phone *handset
	ready time.Duration // when the phone has it
	left  int
	first time.Duration // when its first bytes arrive
	last  time.Duration
	begun bool
}

// A model is some channels. With wifi set, phones take turns of up to 4 ms; otherwise each channel is one queue.
type model struct {
	net    *Network
	phones []*handset
	wifi   bool
	jitter time.Duration
}

type outcome struct {
	busy    float64       // the share of the channels' time that was used
	queue   time.Duration // the most airtime that waited on one channel, after the first second
	senders float64       // on average, over the turns
}

func phones(n, channels int, mbit float64, trip time.Duration) (all []*handset) {
	for i := range n {
		all = append(all, &handset{channel: i % channels, mbit: mbit, trip: trip})
	}
	return all
}

func pacerOf(n *Network, l *Link) *Pacer {
	if n.IsFar(l) {
		return n.Far
	}
	return n.Near
}

func (f *flight) airtime(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8000 / f.phone.mbit)
}

// run asks phones in a drawn order, the first that is free each time, as a server asks its oldest transfer.
func (m *model) run(end time.Duration) (o outcome) {
	const step = 250 * time.Microsecond
	dice := rand.New(rand.NewPCG(1, 1))
	if m.net == nil {
		m.net = NewNetwork()
	}
	n := m.net
	dice.Shuffle(len(m.phones), func(i, j int) { m.phones[i], m.phones[j] = m.phones[j], m.phones[i] })
	channels := 1 + slices.MaxFunc(m.phones, func(a, b *handset) int { return a.channel - b.channel }).channel
	for _, h := range m.phones {
		if h.trip > 0 && h.Link.trip == 0 {
			n.Greeted(0, &h.Link, h.trip)
		}
	}
	queues, free := make([][]*flight, channels), make([]time.Duration, channels)
	var flights []*flight
	var used time.Duration
	turns := 0
	for now := step; now < end; now += step {
		flights = slices.DeleteFunc(flights, func(f *flight) bool {
			if !f.begun && f.first != 0 && f.first <= now {
				f.begun = true
				n.Received(now, &f.phone.Link, 256)
				f.pacer.Began(now, f.Request, f.bytes)
			}
			if f.last != 0 && f.last <= now && f.begun {
				n.Received(now, &f.phone.Link, f.bytes-256)
				f.pacer.Done(now, f.Request, now-f.began)
				return true
			}
			return false
		})
		looking := slices.ContainsFunc(m.phones, func(h *handset) bool { return n.Promising(&h.Link) })
		for _, h := range m.phones {
			p := pacerOf(n, &h.Link)
			for !p.Slow(&h.Link) && (!looking || p.Promising(&h.Link)) && p.Free(now, &h.Link, true) && p.CanAsk(now) {
				size := p.Size(&h.Link)
				f := &flight{Request: p.Ask(now, &h.Link, Order{Bytes: size, Movable: true}), pacer: p, phone: h, ready: now + h.trip/2, left: size}
				flights, queues[h.channel] = append(flights, f), append(queues[h.channel], f)
			}
		}
		for c, queue := range queues {
			i := slices.IndexFunc(queue, func(f *flight) bool { return f.ready <= now })
			if free[c] > now || i < 0 {
				continue
			}
			f, start := queue[i], max(free[c], now-step)
			turn, head := f.left, min(f.left, 1460)
			if m.wifi {
				turn = min(turn, max(1460, int(f.phone.mbit*500)))
				head = turn
			}
			arrives := func(bytes int) time.Duration {
				return start + f.airtime(bytes) + f.phone.trip/2 + time.Duration(dice.ExpFloat64()*float64(m.jitter))
			}
			if f.first == 0 {
				f.first = arrives(head)
			}
			free[c], used = start+f.airtime(turn), used+f.airtime(turn)
			waiting, senders := time.Duration(0), map[*handset]bool{}
			for _, other := range queue {
				if other.ready <= now {
					waiting, senders[other.phone] = waiting+other.airtime(other.left), true
				}
			}
			if now > time.Second {
				o.queue = max(o.queue, waiting)
			}
			o.senders, turns, f.phone.sent = o.senders+float64(len(senders)), turns+1, f.phone.sent+turn
			if f.left -= turn; f.left == 0 {
				f.last = arrives(turn)
			}
			queue = slices.DeleteFunc(queue, func(f *flight) bool { return f.left == 0 })
			if m.wifi { // the phone goes to the back of the line
				own := slices.DeleteFunc(slices.Clone(queue), func(g *flight) bool { return g.phone != f.phone })
				queue = append(slices.DeleteFunc(queue, func(g *flight) bool { return g.phone == f.phone }), own...)
			}
			queues[c] = queue
		}
	}
	o.busy, o.senders = float64(used)/float64(end)/float64(channels), o.senders/float64(turns)
	return o
}

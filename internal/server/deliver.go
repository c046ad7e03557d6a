package server

import (
	"errors"
	"slices"

	"lifeboat/internal/stock"
	"lifeboat/internal/wire"
)

// The lanes down to each session. Each keeps its order. Nothing overtakes the first, so the others can count on the
// indexes that it has been given.
const (
	prompt  = iota // receipts, and the indexes that they wait for
	express        // the copies that make live writes safe
	reading        // the charts that staff have open
	bulk           // the backlog's copies; from here on, lanes wait for a rebuild to end, and for room
	routine        // periodic copies
	laneCount
)

// A message up to its lane's size goes at once, and a larger one is paced. A sync can be many small messages to many
// phones, which together would fill a slow channel.
var unpacedBytes = [laneCount]int{prompt: 12 << 10, express: 12 << 10, reading: 12 << 10, bulk: 256, routine: 256}

type delivering struct {
	queued    [laneCount]queue
	preparing [laneCount]int
}

type lane struct {
	parcels []parcel
	busy    bool
	ready   []byte // built, and waiting for room in the window
}

func (l *lane) idle() bool { return l.undelivered() == 0 }

// undelivered is how many parcels are waiting or on their way.
func (l *lane) undelivered() int {
	if l.busy || l.ready != nil {
		return len(l.parcels) + 1
	}
	return len(l.parcels)
}

// next takes the first parcel, and clears its place: a parcel can hold a whole page in memory, and an idle phone's
// lane would keep that alive.
func (l *lane) next() parcel {
	p := l.parcels[0]
	l.parcels[0], l.parcels = parcel{}, l.parcels[1:]
	return p
}

// A parcel is a message that may take work to make.
type parcel struct {
	build func() (wire.Message, error) // safe on any goroutine
	quick bool                         // it is cheap enough to build on the server's thread
}

func ready(m wire.Message) parcel {
	return parcel{build: func() (wire.Message, error) { return m, nil }, quick: true}
}

// A damagedItem is the error of a parcel whose run could not be read.
type damagedItem struct {
	error
	item *stock.Item // the parcel reads whatever is put here, if it is built again
}

func (s *Server) deliver(c *session, which int, p parcel) {
	c.lanes[which].parcels = append(c.lanes[which].parcels, p)
	s.queued[which].add(c)
}

// paced is how many sessions have a parcel of a lane that is on its way bit by bit, or is waiting for room.
func (s *Server) paced(which int) (n int) {
	for _, c := range s.queued[which] {
		if c.lanes[which].ready != nil && !c.stalled {
			n++
		}
	}
	for _, t := range s.transfers {
		if t.in(which) && !t.session.stalled {
			n++
		}
	}
	return n
}

// startParcels serves sessions in the order that they began to wait.
func (s *Server) startParcels(which int) {
	held := which >= bulk && s.working()
	s.queued[which].serve(func(c *session) bool {
		l := &c.lanes[which]
		for !l.busy && (!held || c.holder.Wired) && s.startParcel(c, which) {
		}
		return l.idle()
	})
}

// startParcel takes one step for a lane that is not busy, and reports whether it could.
func (s *Server) startParcel(c *session, which int) bool {
	l := &c.lanes[which]
	room := which < bulk || s.windowOf(c.holder).HasRoom(s.now.Mono)
	switch {
	case which != prompt && !c.lanes[prompt].idle():
		return false
	case l.ready != nil:
		s.shareRoster(c)
		switch {
		case len(l.ready) <= unpacedBytes[which]:
			s.out.Durable = append(s.out.Durable, Send{Conn: c.conn, Data: l.ready})
		case room:
			t := s.startTransfer(c, len(l.ready))
			t.lane, t.data, l.busy = l, l.ready, true
			s.grant(false, func(u *transfer) bool { return u == t })
		default:
			return false
		}
		l.ready, c.awaited = nil, s.now.Mono
	case len(l.parcels) == 0:
		return false
	case l.parcels[0].quick:
		p := l.next()
		data, err := p.encode()
		s.built(c, l, p, data, err)
	case room && s.preparing[which] < 2*s.cfg.Workers:
		s.prepare(c, which)
	default:
		return false
	}
	return !c.closed
}

func (p parcel) encode() ([]byte, error) {
	m, err := p.build()
	if err != nil {
		return nil, err
	}
	return wire.Encode(m), nil
}

func (s *Server) prepare(c *session, which int) {
	l, term := &c.lanes[which], s.term
	p := l.next()
	l.busy = true
	s.preparing[which]++
	s.later(func() func() {
		data, err := p.encode()
		return func() {
			if s.preparing[which]--; !c.closed && s.term == term {
				l.busy = false
				s.built(c, l, p, data, err)
			}
		}
	})
}

// built ends the connection if a parcel could not be made, since what follows it may depend on it.
// One whose run has only given way to a better is made again from that.
func (s *Server) built(c *session, l *lane, p parcel, data []byte, err error) {
	if damaged, ok := errors.AsType[damagedItem](err); ok {
		if better, ok := s.stock.Successor(*damaged.item); ok {
			*damaged.item, l.parcels = better, slices.Insert(l.parcels, 0, p)
			return
		}
		s.discard(*damaged.item, damaged.error)
	}
	if l.ready = data; err != nil {
		s.drop(c)
	}
}

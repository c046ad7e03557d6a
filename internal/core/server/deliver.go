package server

import (
	"errors"
	"slices"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/transfer"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
)

// The lanes down to each session. Each keeps its order. Nothing overtakes the first, so the others can count on the
// indexes that it has been given.
const (
	prompt    = int(transfer.Prompt)
	express   = int(transfer.Express)
	reading   = int(transfer.Reading)
	bulk      = int(transfer.Bulk)
	routine   = int(transfer.Routine)
	laneCount = routine + 1
)

// A message up to its lane's size goes at once, and a larger one is paced. A sync can be many small messages to many
// phones, which together would fill a slow channel.
var unpacedBytes = [laneCount]int{prompt: 12 << 10, express: 12 << 10, reading: 12 << 10, bulk: 256, routine: 256}

type delivering struct {
	queued    [laneCount]clients.Queue
	preparing [laneCount]int
}

type lane struct {
	deliveries []delivery
	busy       bool // its first delivery is being built or sent
}

func (l *lane) idle() bool { return l.undelivered() == 0 }

// undelivered is how many deliveries are waiting or on their way.
func (l *lane) undelivered() int {
	if l.busy {
		return len(l.deliveries) + 1
	}
	return len(l.deliveries)
}

// next takes the first delivery, and clears its place: a delivery can hold a whole page in memory, and an idle phone's
// lane would keep that alive.
func (l *lane) next() delivery {
	p := l.deliveries[0]
	l.deliveries[0], l.deliveries = delivery{}, l.deliveries[1:]
	return p
}

// A delivery is a message that may take work to make.
type delivery struct {
	build func() (wire.Message, error) // safe on any goroutine
	quick bool                         // it is cheap enough to build on the server's thread
	large bool                         // it may take many megabytes, and can wait for room
}

// roomForLarge is how many bytes of long messages may be on their way before a large delivery waits. Every phone may
// open a chart of photos at once, and the channel takes minutes to carry them.
const roomForLarge = 32 << 20

func ready(m wire.Message) delivery {
	return delivery{build: func() (wire.Message, error) { return m, nil }, quick: true}
}

// A damagedItem is the error of a delivery whose run could not be read.
type damagedItem struct {
	error
	item *runstore.Item // the delivery reads whatever is put here, if it is built again
}

func (s *Server) deliver(c *session, which int, p delivery) {
	state(c).lanes[which].deliveries = append(state(c).lanes[which].deliveries, p)
	s.queued[which].Add(c)
}

// startDeliveries serves sessions in the order that they began to wait.
func (s *Server) startDeliveries(which int) {
	if len(s.queued[which]) == 0 {
		return
	}
	// Deliveries are built only a little ahead of the channel, since each may hold a page in memory.
	building := 2*s.cfg.Workers - s.preparing[which]
	if which >= bulk {
		building = min(building, 2*s.cfg.Workers+s.transfers.Air().Depth()-s.preparing[which]-s.transfers.Downloads(transfer.Kind(which)))
	}
	s.queued[which].Serve(func(c *session) bool {
		l := &state(c).lanes[which]
		held := which == routine && s.wasWorking && !c.Client.Wired || which != prompt && !state(c).lanes[prompt].idle()
		for !held && !c.Closed && !l.busy && len(l.deliveries) > 0 {
			if l.deliveries[0].quick {
				p := l.next()
				data, err := p.encode()
				s.built(c, which, p, data, err)
				continue
			}
			if building <= 0 && !c.Client.Wired || l.deliveries[0].large && s.transfers.DownloadBytes(transfer.Kind(which)) >= roomForLarge {
				break
			}
			building--
			s.prepare(c, which)
		}
		return l.idle()
	})
}

func (p delivery) encode() ([]byte, error) {
	m, err := p.build()
	if err != nil {
		return nil, err
	}
	return wire.Encode(m), nil
}

func (s *Server) prepare(c *session, which int) {
	l, term := &state(c).lanes[which], s.term
	p := l.next()
	l.busy = true
	s.preparing[which]++
	s.later(func() func() {
		data, err := p.encode()
		return func() {
			if s.preparing[which]--; !c.Closed && s.term == term {
				l.busy = false
				s.built(c, which, p, data, err)
			}
		}
	})
}

// built sends a delivery. It ends the connection if that could not be made, since what follows may depend on it.
// One whose run has only given way to a better is made again from that.
func (s *Server) built(c *session, which int, p delivery, data []byte, err error) {
	l := &state(c).lanes[which]
	if damaged, ok := errors.AsType[damagedItem](err); ok {
		if better, ok := s.runStore.Successor(*damaged.item); ok {
			*damaged.item, l.deliveries = better, slices.Insert(l.deliveries, 0, p)
			return
		}
		s.discard(*damaged.item, damaged.error)
	}
	if err != nil {
		// A source remembers its failure, and one that is kept would end every connection that needs it.
		clear(s.sentIndexes)
		clear(s.sections)
		s.drop(c)
		return
	}
	s.shareRoster(c)
	c.Awaited = s.now.Mono
	if len(data) > unpacedBytes[which] {
		l.busy = true
		s.transfers.Download(c.Peer, transfer.Kind(which), data)
	} else {
		s.out.Durable = append(s.out.Durable, Send{Conn: c.Conn, Data: data})
	}
}

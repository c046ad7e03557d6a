package server

import (
	"slices"
	"time"
)

// Wi-Fi charges for each turn on the air, however little it carries: as much as for 450 bytes. So whenever a phone is sent
// anything, it is also sent what would soon need a turn of its own. See journal/sharing-turns.md.

const (
	// What joins a message that is waiting for the disk waits this long for it. A slower disk holds up nothing else.
	waitForDisk = 50 * time.Millisecond
	// An echo also times the air's queue, so it does not go behind more bytes than this.
	mostBeforeEcho = 1400
)

// A turn is what one Drain sends to one session.
type turn struct {
	to     *session
	bytes  int
	urgent bool // some of it does not wait for the disk
}

// fillTurns comes last in a Drain.
func (s *Server) fillTurns() {
	for _, t := range s.turns() {
		first := len(s.out.Urgent)
		if t.bytes <= mostBeforeEcho {
			if echo := s.roll.EchoToJoin(t.to); echo != nil {
				s.sendNow(t.to, echo)
			}
		}
		s.relay.JoinTurn(t.to)
		for i := first; i < len(s.out.Urgent) && !t.urgent; i++ {
			s.out.Urgent[i].MayWait = waitForDisk
		}
	}
}

// turns leaves out the sessions that have yet to report in the open term, since nothing may overtake a Welcome.
func (s *Server) turns() (turns []turn) {
	places := map[Conn]int{}
	for i, send := range slices.Concat(s.out.Urgent, s.out.Durable) {
		c := s.sessions[send.Conn]
		if c == nil || !c.Fenced {
			continue
		}
		place, seen := places[send.Conn]
		if !seen {
			place, turns = len(turns), append(turns, turn{to: c, urgent: i < len(s.out.Urgent)})
			places[send.Conn] = place
		}
		turns[place].bytes += len(send.Data)
	}
	return turns
}

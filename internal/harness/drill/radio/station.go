package radio

import (
	"context"
	"net"
	"time"
)

// A Station is one phone's radio.
type Station struct {
	network   *Network
	number    int // from 1, across the network
	channel   *Channel
	slowMbitS float64
	wired     bool
	links     map[*link]bool
	counters  Counters
	lastTurn  time.Time // when a packet to it or from it last left the air
	pendingTo time.Time // how far its counters' Pending reaches
	fadeMbitS float64   // the most that gets through, in each direction; 0 is no limit

	side                             int
	offline, blackholed, dropReplies bool
}

// AddStation adds a station. If slowMbitS is not zero, its packets hold the whole channel at that rate.
func (c *Channel) AddStation(slowMbitS float64) *Station {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.network.stations++
	return &Station{network: c.network, number: c.network.stations, channel: c, slowMbitS: slowMbitS, links: map[*link]bool{}}
}

// Wire puts the station on a cable to its access point, so that its own hop takes no air. Faults still apply to it.
func (s *Station) Wire() { s.network.with(func() { s.wired = true }) }

// IP is the station's address, which exists only in the emulation.
func (s *Station) IP() string {
	return net.IPv4(10, byte(128+s.number>>16), byte(s.number>>8), byte(s.number)).String()
}

// Dial connects to a host, and fits http.Transport's DialContext. If nothing answers, it waits for ctx.
func (s *Station) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	conn, near := net.Pipe()
	if err := s.Carry(ctx, near, address); err != nil {
		return nil, err
	}
	return conn, nil
}

// Relay lets another process use the station: whatever connects to l is carried to the host at address.
// It returns when l is closed.
func (s *Station) Relay(l net.Listener, address string) error {
	for {
		near, err := l.Accept()
		if err != nil {
			return err
		}
		go s.Carry(s.network.ctx, near, address) //nolint:errcheck // a failure closes near, which tells the caller
	}
}

// SetOffline turns the radio off or on. The station's connections fail at once, but their other ends are not told.
func (s *Station) SetOffline(offline bool) {
	s.network.with(func() {
		s.offline = offline
		if offline {
			s.dropLinks()
		}
	})
}

// Roam moves the station to another channel. Its connections fail, as in SetOffline.
func (s *Station) Roam(to *Channel, slowMbitS float64) {
	s.network.with(func() {
		s.channel = to
		s.slowMbitS = slowMbitS
		s.dropLinks()
	})
}

func (s *Station) dropLinks() {
	for l := range s.links {
		l.drop()
	}
}

// SetBlackholed silently loses all the station's packets, or stops doing so. A connection that is still open then
// goes on at its next retransmission.
func (s *Station) SetBlackholed(on bool) { s.network.with(func() { s.blackholed = on }) }

// SetDropReplies loses what is sent to the station, while what it sends still arrives. A connection that has lost
// a reply never hears anything again, so that the reply is truly lost, and not just late.
func (s *Station) SetDropReplies(on bool) { s.network.with(func() { s.dropReplies = on }) }

// SetSide puts the station on one side of a partition. It reaches only the hosts and stations on that side.
func (s *Station) SetSide(side int) { s.network.with(func() { s.side = side }) }

// Fade lets only a trickle through, as when a phone is carried to the edge of the range. Zero ends that.
// The trickle takes no more airtime than it would have.
func (s *Station) Fade(mbitS float64) { s.network.with(func() { s.fadeMbitS = mbitS }) }

// Counters is the station's traffic so far.
func (s *Station) Counters() Counters { return s.network.read(&s.counters) }

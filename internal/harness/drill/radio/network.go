// Package radio emulates the shared radio channels between phones and servers, and among phones, in front of real sockets.
//
// A channel keeps its own exact time: each packet starts when the one before it ends, however late the timer that
// notices. So a coarse or busy clock can delay a delivery, but neither adds capacity nor loses any.
package radio

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// A Network is a site's channels, stations and hosts. It and they are safe for concurrent use.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	connect func(ctx context.Context, target string) (net.Conn, error)

	mu        sync.Mutex // guards everything in the package
	seed      uint64
	instant   bool
	channels  []*Channel
	hosts     map[string]*Host
	listeners map[string]*listener // of stations, by address
	stations  int
	total     Counters
}

// New makes a network with no channels. The seed decides which packets are lost.
func New(seed uint64) *Network {
	n := &Network{seed: seed, hosts: map[string]*Host{}, listeners: map[string]*listener{}, connect: connect}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

func connect(ctx context.Context, target string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", target)
}

// Close ends every connection, hung ones included.
func (n *Network) Close() { n.cancel() }

// AddChannel adds a channel, which shares nothing with the others.
func (n *Network) AddChannel(cfg Config) *Channel {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.addChannel(cfg)
}

func (n *Network) addChannel(cfg Config) *Channel {
	c := &Channel{network: n, normal: cfg, cfg: cfg, waiting: map[*Station]int{}}
	c.allowance.parked = map[*flow]bool{}
	c.medium = &plain{Channel: c}
	if cfg.Wifi != nil {
		c.medium = &wifi{Channel: c, Wifi: *cfg.Wifi, epoch: time.Now()}
	}
	c.random = rand.New(rand.NewPCG(n.seed, uint64(len(n.channels))))
	c.timer = time.AfterFunc(time.Hour, func() { n.with(c.advance) })
	c.timer.Stop()
	n.channels = append(n.channels, c)
	return c
}

// SetInstant turns fast-forward on or off. While it is on nothing takes time, but traffic is still counted and
// faults still apply. Traffic between stations stops once it has used the airtime that Skip granted.
func (n *Network) SetInstant(on bool) {
	n.with(func() {
		n.instant = on
		for _, c := range n.channels {
			c.allowance.unpark()
		}
	})
}

// Counters is the traffic of all channels so far.
func (n *Network) Counters() Counters { return n.read(&n.total) }

func (n *Network) read(c *Counters) Counters {
	n.mu.Lock()
	defer n.mu.Unlock()
	return *c
}

func (n *Network) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

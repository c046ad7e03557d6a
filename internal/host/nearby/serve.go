package nearby

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/wake"
)

const (
	checkNetworksEvery = time.Second
	checkAsleepEvery   = 250 * time.Millisecond
)

// Serve answers other phones for a host until stop is called. It follows the machine from one network to the next.
func (n *Network) Serve(host *phonehost.Host) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { n.keepListening(ctx, host) })
	return func() {
		cancel()
		serving.Wait()
	}
}

func (n *Network) keepListening(ctx context.Context, host *phonehost.Host) {
	for warned := false; ctx.Err() == nil; {
		if host.Asleep() { // a caller is refused at once, and so wastes no handshake
			wake.After(ctx, checkAsleepEvery)
		} else if err := n.listen(ctx, host); err != nil {
			if !warned {
				n.Log.Warn("other phones cannot connect to this one; it still connects to them", "error", err)
			}
			warned = true
			wake.After(ctx, checkNetworksEvery)
		}
	}
}

// listen keeps the phone's sockets open, until ctx ends, the phone sleeps, it joins a network anew, or its servers move
// onto or off loopback.
func (n *Network) listen(ctx context.Context, host *phonehost.Host) error {
	generation := lan.Generation()
	beyondLoopback := discovery.OnNetwork(host.ServerAddresses())
	n.beyondLoopback.Store(beyondLoopback)
	var ip net.IP // every address
	if !beyondLoopback {
		ip = net.IPv4(127, 0, 0, 1)
	}
	listener, err := n.openPort(ctx, ip)
	if err != nil {
		return err
	}
	stop, err := link.AnswerPhones(listener, host.Answer)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer stop() //nolint:errcheck // it only closes sockets
	forBrowsers, stopBrowsers := n.answerBrowsers(ip, host)
	defer stopBrowsers()
	if beyondLoopback {
		defer discovery.HearCalls(ctx, n.Site, host.Called)()
	}
	var current announcement
	defer current.end()
	for servers := host.ServerAddresses(); discovery.OnNetwork(servers) == beyondLoopback; servers = host.ServerAddresses() {
		addresses := []string{listener.Addr().String()}
		if beyondLoopback {
			addresses = bestAddresses(lan.Subnets(), servers, n.Port)
		}
		host.SetWired(onCable(lan.Adapters(), addresses))
		host.Listening(append(addresses, forBrowsers...), n.Powered || n.Charging != nil && n.Charging())
		if self, answers := host.Announcement(); !answers || n.NoMDNS {
			current.end()
		} else if text := textOf(self); !slices.Equal(text, current.text) {
			current.end()
			current = n.announce(ip, text)
		}
		if !wake.After(ctx, checkNetworksEvery) || host.Asleep() || lan.Generation() != generation {
			break
		}
	}
	return nil
}

// openPort listens on the port that other phones remember, or on any other if that one is taken.
func (n *Network) openPort(ctx context.Context, ip net.IP) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: noKeepAlive}
	listener, err := config.Listen(ctx, "tcp", (&net.TCPAddr{IP: ip, Port: n.Port}).String())
	if err != nil && n.Port != 0 {
		n.Log.Warn("this phone's port is not free, so it takes another", "port", n.Port, "error", err)
		listener, err = config.Listen(ctx, "tcp", (&net.TCPAddr{IP: ip}).String())
	}
	if err != nil {
		return nil, err
	}
	n.Port = listener.Addr().(*net.TCPAddr).Port
	n.OnPort(n.Port)
	return listener, nil
}

// An announcement is what others are being told of this phone. The zero value is none.
type announcement struct {
	text []string
	stop func() error
}

func (n *Network) announce(ip net.IP, text []string) announcement {
	instance := discovery.Instance{Service: discovery.Phones, Site: n.Site, Key: n.Key, Port: n.Port, Text: text}
	if !ip.IsLoopback() {
		return announcement{text, discovery.Announce(instance, n.Log)}
	}
	here := discovery.Found{Address: (&net.TCPAddr{IP: ip, Port: n.Port}).String(), Text: text}
	stop, _ := discovery.AnnounceLocally(discovery.Phones, n.Site, here) // without it, others learn the address from a server
	return announcement{text, stop}
}

func (a *announcement) end() {
	if a.stop != nil {
		_ = a.stop() // it only closes sockets, or deletes a hint
	}
	*a = announcement{}
}

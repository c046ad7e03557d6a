package discovery

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
)

const (
	checkNetworksEvery = time.Second
	maxPacket          = 9000 // RFC 6762, section 17
)

// Instance is one device's offer of a service.
type Instance struct {
	Service Service
	Site    trust.Key
	Key     trust.Key // the device's own key, from which its name is made
	IP      net.IP    // nil or 0.0.0.0 announces the machine's address on each of its networks
	Port    int
	Text    []string // further TXT fields, each "name=value"
}

// Announce answers queries for an instance until stop is called. It opens its sockets again whenever the machine's
// networks change, because a socket's multicast membership ends with the adapter that it was made on.
func Announce(instance Instance, log *slog.Logger) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	a := &announcer{instance: instance, log: log}
	a.followNetworks()
	var following sync.WaitGroup
	following.Go(func() {
		for wake.After(ctx, checkNetworksEvery) {
			a.followNetworks()
		}
	})
	return func() error {
		cancel()
		following.Wait()
		return a.closeSockets()
	}
}

// announcer keeps one socket open on each network where an instance is announced.
type announcer struct {
	instance   Instance
	log        *slog.Logger
	generation uint64
	networks   []network
	sockets    []*net.UDPConn
	joined     int  // as joinedOn gave when they were opened
	failed     bool // a socket could not be opened, so the next check tries again
}

func (a *announcer) followNetworks() {
	generation, networks := lan.Generation(), networksWith(a.instance.IP)
	changed := generation != a.generation || !slices.Equal(networks, a.networks) || joinedOn(networks) < a.joined
	if !changed && !a.failed {
		return
	}
	_ = a.closeSockets() // they are replaced whether or not they close cleanly
	a.generation, a.networks, a.failed = generation, networks, false
	for _, on := range networks {
		socket, err := listenOn(on)
		if err != nil {
			a.failed = true
			if changed {
				a.log.Warn("cannot announce this device by mDNS; others need its address", "ip", on.address.Addr(), "error", err)
			}
			continue
		}
		a.sockets = append(a.sockets, socket)
		go answerQueries(socket, newResponder(a.instance, on.address.Addr()), func(asker netip.Addr) bool {
			return faces(on, networks, asker)
		})
	}
	a.joined = joinedOn(networks)
}

// joinedOn counts the networks whose adapters are in the multicast group. Nothing else shows that one has gone and come back
// between two checks.
func joinedOn(networks []network) (n int) {
	for _, on := range networks {
		adapter, err := net.InterfaceByIndex(on.adapter)
		if err != nil {
			continue // Android does not say, and reports each change itself
		}
		groups, _ := adapter.MulticastAddrs()
		if slices.ContainsFunc(groups, func(joined net.Addr) bool { return joined.String() == group.IP.String() }) {
			n++
		}
	}
	return n
}

func (a *announcer) closeSockets() (err error) {
	for _, socket := range a.sockets {
		err = errors.Join(err, socket.Close())
	}
	a.sockets = nil
	return err
}

func listenOn(on network) (*net.UDPConn, error) {
	socket, err := net.ListenMulticastUDP("udp4", &net.Interface{Index: on.adapter}, group)
	if err != nil {
		return nil, err
	}
	lan.Bind(socket)
	options := ipv4.NewPacketConn(socket)
	if err := errors.Join(options.SetMulticastTTL(255), options.SetMulticastLoopback(true)); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// answerQueries serves a socket until it is closed. Some systems hand every socket the queries of all networks, so
// concerns says which askers this socket is to answer.
func answerQueries(socket *net.UDPConn, r *responder, concerns func(asker netip.Addr) bool) {
	packet := make([]byte, maxPacket)
	for {
		n, asker, err := socket.ReadFromUDP(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || !concerns(asker.AddrPort().Addr().Unmap()) {
			continue
		}
		answer, to := r.answer(packet[:n], asker, time.Now())
		if answer == nil {
			continue
		}
		var delay time.Duration
		if to == group { // so that many devices' answers do not collide (section 6)
			delay = 20*time.Millisecond + rand.N(100*time.Millisecond)
		}
		time.AfterFunc(delay, func() { _, _ = socket.WriteToUDP(answer, to) }) // whoever gets no answer asks again
	}
}

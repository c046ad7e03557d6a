package stage

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/host/link"
)

// What a search by mDNS costs, and how long the product listens for answers.
const (
	queryBytes   = 44
	answerBytes  = 200
	answerWithin = 400 * time.Millisecond
)

// peerConfig joins a phone to the others over the radio. A browser can only dial: it can neither listen nor search.
func (p *Phone) peerConfig() handset.Peers {
	dial := link.Dialer{Connect: p.station.DialStation, Once: true}.Dial
	peers := handset.Peers{Dial: p.stage.metered(dial, chatter.ToPhone, chatter.FromPhone), Shortcuts: p.stage.views}
	if phones := p.stage.Scenario.Phones; phones.Native.Has(p.N) {
		peers.Listen = func() (net.Listener, error) {
			return countingListener{p.station.Listen(net.JoinHostPort(p.station.IP(), "7444")), p}, nil
		}
		peers.Find = p.findPeers
		peers.Powered = phones.Powered.Has(p.N)
		peers.Wired = phones.Wired.Has(p.N)
	}
	return peers
}

// StartListening has the native phones listen from now on. A server times their radios once it hears of that, so
// time should then be real for a while: in a hop, every radio is instant.
func (s *Stage) StartListening() error { return each(s.Phones, (*Phone).StartListening) }

// discover stands in for a search for servers by mDNS, which costs a query and each server's answer. It also stands in for
// the QR code on a replacement's screen, which is all that a browser has, and which takes no air.
func (p *Phone) discover(ctx context.Context) []string {
	s := p.stage
	if !s.Scenario.Phones.Native.Has(p.N) {
		return s.liveURLs()
	}
	listening, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	go p.askForServers() // it crosses the air however late that is
	if !s.skipping.Load() {
		<-listening.Done()
	}
	return s.liveURLs()
}

// askForServers charges one search to the air, unless the phone's last is still in its queue.
func (p *Phone) askForServers() {
	if p.searching.Swap(true) {
		return
	}
	defer p.searching.Store(false)
	p.stage.Chatter.Count(chatter.ToServer, chatter.Search, 0)
	if s := p.stage; p.station.Datagram(s.ctx, p.station, queryBytes) {
		for range slices.DeleteFunc(s.Live(), func(server *Server) bool { return !p.linkable(server) }) {
			p.station.Hear(s.ctx, answerBytes)
		}
	}
}

// findPeers stands in for mDNS. The query crosses the air to the access point and back. Then every phone that
// announces itself sends an answer of its own, and those that arrive in time are found.
func (p *Phone) findPeers(ctx context.Context) (found []wire.Hub) {
	s := p.stage
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	s.Chatter.Count(chatter.ToPhone, chatter.Search, 0)
	if !p.station.Datagram(ctx, p.station, queryBytes) {
		return nil
	}
	answers := make(chan wire.Hub, len(s.Phones))
	var answering sync.WaitGroup
	for _, other := range s.Phones {
		answering.Go(func() {
			if hub, listens := other.Announcement(); listens && other != p && other.station.Datagram(s.ctx, p.station, answerBytes) {
				answers <- hub
			}
		})
	}
	if s.skipping.Load() { // nothing takes time, so there is no need to listen for longer than the answers take
		go func() {
			answering.Wait()
			cancel()
		}()
	}
	<-ctx.Done()
	for range len(answers) {
		found = append(found, <-answers)
	}
	return found
}

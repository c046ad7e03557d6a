package stage

import (
	"context"
	"net"
	"sync"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/host/link"
)

// What a search for other phones by mDNS costs, and how long the product listens for answers.
const (
	queryBytes   = 44
	answerBytes  = 200
	answerWithin = 400 * time.Millisecond
)

// peerConfig joins a phone to the others over the radio. A browser can only dial: it can neither listen nor search.
func (p *Phone) peerConfig() handset.Peers {
	peers := handset.Peers{Dial: link.Dialer{Connect: p.station.DialStation, Once: true}.Dial, Board: &p.viewer.board, Shortcuts: p.stage.views}
	if phones := p.stage.Scenario.Phones; phones.Native.Has(p.N) {
		peers.Listen = func() (net.Listener, error) { return p.station.Listen(net.JoinHostPort(p.station.IP(), "7444")), nil }
		peers.Find = p.findPeers
		peers.Powered = phones.Powered.Has(p.N)
	}
	return peers
}

// StartListening has the native phones listen from now on. A server times their radios once it hears of that, so
// time should then be real for a while: in a hop, every radio is instant.
func (s *Stage) StartListening() error { return each(s.Phones, (*Phone).StartListening) }

// findPeers stands in for mDNS. The query crosses the air to the access point and back. Then every phone that
// announces itself sends an answer of its own, and those that arrive in time are found.
func (p *Phone) findPeers(ctx context.Context) (found []wire.Hub) {
	s := p.stage
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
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

package phonehost

import (
	"context"
	"sync"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/mesh"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link/sendqueue"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
)

const (
	// peerQueueBytes is how much may wait for one other phone before it is cut off. A hub has a queue for every member.
	peerQueueBytes = 2 * wire.MaxMessage
	// lastWordsWithin is how long a link that the engine has closed stays open for messages that are not yet sent.
	lastWordsWithin = 2 * time.Second
)

// A peer is one link with another phone, from the moment that the engine gives it a number.
type peer struct {
	cancel context.CancelFunc // ends the dial, or the link
	out    *sendqueue.Queue   // nil while it is being dialled
	admit  func()             // nil unless the other phone called
}

// Listening tells the engine where other phones can reach this one.
func (h *Host) Listening(addresses []string, powered bool) {
	h.Do(func(p *phone.Phone, _ clock.Now) { p.Mesh().Listening(addresses, powered) })
}

// SetWired tells the engine whether other phones reach this one over a cable.
func (h *Host) SetWired(wired bool) {
	h.Do(func(p *phone.Phone, _ clock.Now) { p.Mesh().SetWired(wired) })
}

// Announcement is the phone's answer to a search for hubs, and whether it should answer one just now.
func (h *Host) Announcement() (self wire.Hub, answers bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.phone.Mesh().Self(), h.phone.Mesh().Advertises()
}

// Answer gives the engine a link that another device has opened, and returns when that link ends.
func (h *Host) Answer(caller transport.Caller) {
	ctx, cancel := context.WithCancel(h.life)
	defer cancel()
	defer caller.Close()
	var number mesh.Link
	accepted := h.doMesh(func(m *mesh.Mesh, now clock.Now) {
		number = m.Accepted(now, caller.Binding())
		h.peers[number] = &peer{cancel: cancel, out: sendqueue.NewLimited(caller, peerQueueBytes), admit: caller.Admit}
	})
	if accepted {
		h.readPeer(ctx, number, caller)
		h.forgetPeer(number)
	}
}

// doMesh is Do for the engine's links with other phones. Once the host has stopped it does nothing, and returns
// false: a caller's goroutine may outlive Close.
func (h *Host) doMesh(f func(*mesh.Mesh, clock.Now)) (done bool) {
	h.Do(func(p *phone.Phone, now clock.Now) {
		done = h.life.Err() == nil
		if done {
			f(p.Mesh(), now)
		}
	})
	return done
}

// servePeers carries out what the engine wants done with other phones. It never waits for the network.
func (h *Host) servePeers(ctx context.Context, out mesh.Output) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, dial := range out.Dial {
		ctx, cancel := context.WithCancel(ctx)
		dialled := &peer{cancel: cancel}
		h.peers[dial.Link] = dialled
		h.running.Go(func() { h.callPeer(ctx, dial, dialled) })
	}
	for _, number := range out.Proved {
		if p := h.peers[number]; p != nil && p.admit != nil {
			p.admit()
		}
	}
	messages := map[mesh.Link][][]byte{} // those for one link are sent together, so that they share packets
	for _, send := range out.Send {
		messages[send.Link] = append(messages[send.Link], send.Data)
	}
	for number, batch := range messages {
		if p := h.peers[number]; p != nil && p.out != nil {
			p.out.Send(batch...)
		}
	}
	for _, number := range out.Close {
		if p := h.peers[number]; p != nil {
			p.close()
		}
	}
	if out.SeekServer {
		h.seek.Raise()
	}
	if out.Discover && h.cfg.FindPeers != nil {
		h.running.Go(func() {
			hubs := h.cfg.FindPeers(ctx)
			h.doMesh(func(m *mesh.Mesh, _ clock.Now) { m.Discovered(hubs) })
		})
	}
}

// close ends a dial at once, and a link as soon as its last messages have left, or after lastWordsWithin.
func (p *peer) close() {
	if p.out == nil {
		p.cancel()
		return
	}
	p.out.End()
	time.AfterFunc(lastWordsWithin, p.cancel)
}

// callPeer dials another phone, and serves the link until it ends.
func (h *Host) callPeer(ctx context.Context, dial mesh.Dial, dialled *peer) {
	defer dialled.cancel()
	defer h.forgetPeer(dial.Link)
	answered := func() { h.doMesh(func(m *mesh.Mesh, _ clock.Now) { m.Answered(dial.Link) }) }
	link := h.dialFirst(transport.OnAnswer(ctx, answered), dial.Addresses)
	if link == nil {
		return
	}
	defer link.Close()
	h.doMesh(func(m *mesh.Mesh, now clock.Now) {
		dialled.out = sendqueue.NewLimited(link, peerQueueBytes)
		m.Opened(now, dial.Link, link.Binding())
	})
	h.readPeer(ctx, dial.Link, link)
}

// dialFirst tries all of a phone's addresses at once. It returns the first link that opens, or nil if none does.
func (h *Host) dialFirst(ctx context.Context, addresses []string) (first transport.Link) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dials sync.WaitGroup
	var choosing sync.Mutex
	for _, url := range h.cfg.PeerURLs(addresses) {
		dials.Go(func() {
			link, err := h.cfg.DialPeer(ctx, url)
			if err != nil {
				return
			}
			choosing.Lock()
			defer choosing.Unlock()
			if first != nil {
				link.Close()
				return
			}
			first = link
			cancel()
		})
	}
	dials.Wait()
	return first
}

func httpsURLs(addresses []string) (urls []string) {
	for _, address := range addresses {
		urls = append(urls, "https://"+address)
	}
	return urls
}

// readPeer feeds the engine from a link until the link fails or ctx ends.
func (h *Host) readPeer(ctx context.Context, number mesh.Link, link transport.Link) {
	defer context.AfterFunc(ctx, func() { link.Close() })()
	for message, err := link.Read(); err == nil; message, err = link.Read() {
		h.doMesh(func(m *mesh.Mesh, now clock.Now) { m.Receive(now, number, message) })
	}
}

func (h *Host) forgetPeer(number mesh.Link) {
	h.doMesh(func(m *mesh.Mesh, now clock.Now) {
		delete(h.peers, number)
		m.Closed(now, number)
	})
}

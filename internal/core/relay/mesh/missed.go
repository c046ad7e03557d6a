package mesh

import (
	"slices"

	"lifeboat/internal/core/relay/missed"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// This file lends the mesh's links to package missed.

// WantMissed has the phone ask its peers for the runs at some positions, for the next few seconds.
func (m *Mesh) WantMissed(now clock.Now, positions event.Spans) {
	m.advance(now)
	m.missed.Want(m.now, positions)
}

func (m *Mesh) openMissed() {
	m.missed = missed.New(m.cfg.History, func(number missed.Link, message wire.Message) {
		l := m.find(Link(number))
		m.shareRoster(l) // it has the keys that check the runs
		m.send(l, message)
	})
}

func (l *link) missedPeer() missed.Peer {
	return missed.Peer{Link: missed.Link(l.number), IsHub: l.dialled}
}

func (m *Mesh) sharesRecordsOn(l *link) bool {
	return l.peer != 0 && l.twin == nil && m.reads(l.peer) && m.reads(m.self.Phone)
}

func (m *Mesh) onMissed(l *link, message wire.Message) {
	if m.sharesRecordsOn(l) {
		m.missed.Receive(l.missedPeer(), message)
	}
}

// stepMissed asks hubs before members.
func (m *Mesh) stepMissed(busy bool) {
	m.missed.WantForWard(m.now, m.spreader.Fetching())
	m.missed.Step(m.now, func() (peers []missed.Peer) {
		members := slices.DeleteFunc(slices.Clone(m.links), func(l *link) bool { return l.dialled })
		for _, l := range slices.Concat(m.routes(), members) {
			if m.sharesRecordsOn(l) {
				peers = append(peers, l.missedPeer())
			}
		}
		return peers
	}, busy)
}

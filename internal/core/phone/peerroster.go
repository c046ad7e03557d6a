package phone

import (
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// Roster records travel between phones ahead of the writes that they copy, and a holder passes them on to its server ahead
// of those writes. The server needs them to check a write whose author another server enrolled. And its "whole" rests on its
// having every record that its phones have.

// MergeRoster takes records from a peer.
func (m meshed) MergeRoster(pieces []roster.Piece) error {
	p := m.p
	before := p.roster.Vector()
	err := p.mergeRoster(pieces)
	gained := p.roster.Vector().Minus(before)
	switch l := p.link; {
	case l == nil || l.server == nil || len(gained) == 0:
	case p.refuses(*l.server):
		p.hangUp(errServerRevoked)
	default:
		l.fromPeers = l.fromPeers.Union(gained)
		l.peersTerm = p.roster.Highest()
	}
	return err
}

// outranked reports whether a peer has shown the phone a higher term than one that its server has named. The phone takes
// nothing in the lower term. It need not hang up, since the server opens a new one as soon as it is told.
func (l *link) outranked(term event.Term) bool { return term < l.peersTerm }

// passOnRoster gives the server the records that peers have brought since the handshake.
func (p *Phone) passOnRoster() {
	l := p.link
	if len(l.fromPeers) == 0 {
		return
	}
	for _, m := range wire.Rosters(p.roster.Beyond(p.roster.Vector().Minus(onwardFrom(l.fromPeers)))) {
		p.send(m)
	}
	l.fromPeers = nil
}

// onwardFrom is some records and all that follow them in their terms.
func onwardFrom(records roster.Vector) roster.Vector {
	spans := slices.Clone(records)
	for i := range spans {
		spans[i].To = event.MaxSeq
	}
	return event.SpansOf(spans...)
}

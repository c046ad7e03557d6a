package transfer

import (
	"slices"
	"time"

	"lifeboat/internal/core/flow"
	"lifeboat/internal/format/wire"
)

// A download is a long message on its way to a peer.
type download struct {
	id   uint32
	peer *Peer
	lane Kind
	kind Kind // its lane, unless it is lengthy
	data []byte
	sent int
}

// Download starts to send an encoded message. The host keeps a lane in order, by starting one at a time in it.
func (s *Scheduler) Download(p *Peer, lane Kind, data []byte) {
	s.downloads = append(s.downloads, &download{id: s.nextID(), peer: p, lane: lane, kind: lane, data: data})
}

// sendMore sends the next bytes of a download, and returns their airtime.
func (s *Scheduler) sendMore(now time.Duration, d *download) time.Duration {
	p := d.peer
	m := s.mediumOf(p)
	left := len(d.data) - d.sent
	bytes := m.Size(p.link)
	last := left <= bytes+bytes/4
	if last {
		bytes = left
	}
	for _, chunk := range wire.Chunks(wire.Read{Transfer: d.id, From: d.sent, Bytes: bytes}, d.data) {
		s.host.Send(p, chunk, last)
	}
	d.sent += bytes
	r := s.track(now, p, d.id, flow.Order{Bytes: bytes, Unready: last})
	if last {
		s.downloads = slices.DeleteFunc(s.downloads, func(other *download) bool { return other == d })
	} else if s.slow(p) && d.lane != Routine && m.Airtime(p.link, left) > LengthyAfter {
		d.kind = Lengthy
	}
	s.host.Downloading(p, d.lane, last)
	return r.Airtime()
}

// Got takes a peer's word that it has some bytes of a download, and reports whether any were on their way.
func (s *Scheduler) Got(now time.Duration, p *Peer, m *wire.Got) bool {
	i := slices.IndexFunc(p.requests, func(r *request) bool { return r.read == nil && r.transfer == m.Transfer })
	if i < 0 {
		return false
	}
	r := p.requests[i]
	claimed := time.Duration(m.Spread) * time.Microsecond
	s.finish(now, p, r, max(min(claimed, r.Quiet(now)), 0))
	return true
}

// EndDownloads sends no more of a peer's downloads.
func (s *Scheduler) EndDownloads(p *Peer) {
	s.downloads = slices.DeleteFunc(s.downloads, func(d *download) bool { return d.peer == p })
}

// Downloads is how many peers that are answering have a long message of a lane on its way.
func (s *Scheduler) Downloads(lane Kind) (n int) {
	for _, d := range s.downloads {
		if d.lane == lane && !d.peer.Stalled {
			n++
		}
	}
	return n
}

// DownloadBytes is the memory that a lane's long messages take.
func (s *Scheduler) DownloadBytes(lane Kind) (n int) {
	for _, d := range s.downloads {
		if d.lane == lane {
			n += len(d.data)
		}
	}
	return n
}

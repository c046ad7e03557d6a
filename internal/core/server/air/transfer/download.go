package transfer

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/format/wire"
)

// A download is a long message on its way to a peer.
type download struct {
	id   uint32
	peer *Peer
	lane Kind
	kind Kind // its lane, unless it is lengthy or idle
	data []byte
	sent int
}

// Download starts to send an encoded message. The host keeps a lane in order, by starting one at a time in it.
func (s *Scheduler) Download(p *Peer, lane Kind, data []byte) {
	s.downloads = append(s.downloads, &download{id: s.nextID(), peer: p, lane: lane, kind: lane, data: data})
}

// DownloadWhenIdle is Download for a message that gives way to all that is new. The rest of its lane waits for it.
func (s *Scheduler) DownloadWhenIdle(p *Peer, lane Kind, data []byte) {
	s.downloads = append(s.downloads, &download{id: s.nextID(), peer: p, lane: lane, kind: Idle, data: data})
}

// Begun takes a peer's word on what it has of the downloads that earlier connections left unfinished.
func (p *Peer) Begun(now time.Duration, m *wire.Begun) {
	p.starts = slices.Clone(m.Starts[:min(len(m.Starts), wire.MaxStarts)])
	p.told = now
}

// Resumable is the most bytes that a peer has of a download that could go on.
func (p *Peer) Resumable(now time.Duration) (bytes int) {
	if now-p.told > wire.ResumeWithin {
		return 0
	}
	for _, start := range p.starts {
		bytes = max(bytes, start.Bytes)
	}
	return bytes
}

// resume passes over the first bytes of a download that has yet to begin, if its peer has them. It returns their sum.
func (d *download) resume(now time.Duration) *wire.Sum {
	p := d.peer
	if d.sent > 0 || p.Resumable(now) == 0 {
		return nil
	}
	i := slices.IndexFunc(p.starts, func(start wire.Start) bool { return start.Begins(d.data) })
	if i < 0 {
		return nil
	}
	start := p.starts[i]
	p.starts = slices.Delete(p.starts, i, i+1)
	d.sent = start.Bytes
	return &start.Sum
}

// sendMore sends the next bytes of a download, and returns their airtime.
func (s *Scheduler) sendMore(now time.Duration, d *download) time.Duration {
	p := d.peer
	m := s.mediumOf(p)
	resumed := d.resume(now)
	left := len(d.data) - d.sent
	bytes := m.Size(p.link)
	last := left <= bytes+bytes/4
	if last {
		bytes = left
	}
	chunks := wire.Chunks(wire.Read{Transfer: d.id, From: d.sent, Bytes: bytes}, d.data)
	chunks[0].Sum = resumed
	for _, chunk := range chunks {
		s.host.Send(p, chunk, last)
	}
	d.sent += bytes
	r := s.track(now, p, d.id, flow.Order{Bytes: bytes, Unready: last})
	if last {
		s.downloads = slices.DeleteFunc(s.downloads, func(other *download) bool { return other == d })
	} else if s.slow(p) && d.lane < Completing && m.Airtime(p.link, left) > LengthyAfter {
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

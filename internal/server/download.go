package server

import (
	"slices"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/wire"
)

// A download is a long message on its way to a client.
type download struct {
	id      uint32
	session *session
	lane    int
	kind    int // its lane, unless it is lengthy
	data    []byte
	sent    int
}

func (s *Server) startDownload(c *session, lane int, data []byte) {
	c.lanes[lane].busy = true
	d := &download{id: s.nextTransfer(), session: c, lane: lane, kind: lane, data: data}
	s.downloads = append(s.downloads, d)
}

// sendMore sends the next bytes of a download, and returns their airtime. The client acts on the message only when it
// has all of it, so only the last bytes wait for the server's disk.
func (s *Server) sendMore(d *download) time.Duration {
	c := d.session
	m, link := s.mediumOf(c.holder), &c.holder.link
	bytes, left := m.Size(link), len(d.data)-d.sent
	last := left <= bytes+bytes/4
	if last {
		bytes = left
	}
	for _, chunk := range wire.Chunks(wire.Read{Transfer: d.id, From: d.sent, Bytes: bytes}, d.data) {
		if last {
			s.send(c, chunk)
		} else {
			s.sendNow(c, chunk)
		}
	}
	d.sent += bytes
	c.awaited = s.now.Mono
	airtime := s.track(c, d.id, bytes, last).Airtime()
	if last {
		s.downloads = slices.DeleteFunc(s.downloads, func(other *download) bool { return other == d })
		c.lanes[d.lane].busy = false
		s.startParcels(d.lane)
	} else if c.holder.Slow() && d.lane < routine && m.Airtime(link, left) > lengthyAfter {
		d.kind = lengthy
	}
	return airtime
}

func (s *Server) onGot(now clock.Now, c *session, m *wire.Got) {
	i := slices.IndexFunc(c.requests, func(r *request) bool { return r.read == nil && r.transfer == m.Transfer })
	if i < 0 {
		return
	}
	r := c.requests[i]
	c.awaited = s.now.Mono
	s.finish(now.Mono, c, r, min(max(time.Duration(m.Spread)*time.Microsecond, 0), r.Quiet(now.Mono)))
}

func (s *Server) endDownloads(c *session) {
	s.downloads = slices.DeleteFunc(s.downloads, func(d *download) bool { return d.session == c })
}

// paced is how many phones that are answering have a long message of a lane on its way.
func (s *Server) paced(lane int) (n int) {
	for _, d := range s.downloads {
		if d.lane == lane && !d.session.stalled {
			n++
		}
	}
	return n
}

// pacedBytes is the memory that a lane's long messages take.
func (s *Server) pacedBytes(lane int) (n int) {
	for _, d := range s.downloads {
		if d.lane == lane {
			n += len(d.data)
		}
	}
	return n
}

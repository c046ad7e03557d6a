package transfer

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/answer"
	"lifeboat/internal/format/wire"
)

// A peer that keeps saying that it no longer has its answers would be asked for ever.
const maxForgotten = 16

var (
	errUnasked   = errors.New("a chunk that was not asked for")
	errForgotten = errors.New("an answer that is not sent to its end")
)

// A read is a request for some bytes of an upload.
type read struct {
	upload *Upload
	asked  answer.Range
	next   int           // where its next chunk must start
	began  time.Duration // when the first of a pair of chunks came
	paired bool
}

func (r *read) message() wire.Read {
	return wire.Read{Transfer: r.upload.id, From: r.asked.From, Bytes: r.asked.Len()}
}

// Progress is what a chunk has brought about.
type Progress struct {
	Timed    bool    // it ended a request, so more may be known of its peer's speed
	Upload   *Upload // the one that it took further, if it ended a request
	Complete bool    // that has now ended, with every byte of its answer
	// Answer is the complete answer. It is nil if the peer alone sent it, and it is not a message that has its sum.
	Answer wire.Message
}

// Chunk takes some bytes from a peer. After an error the host must end the connection.
func (s *Scheduler) Chunk(now time.Duration, p *Peer, m *wire.Chunk) (Progress, error) {
	i := slices.IndexFunc(p.requests, func(r *request) bool { return r.read != nil })
	if i < 0 || p.requests[i].transfer != m.Transfer {
		return Progress{}, errUnasked
	}
	r := p.requests[i]
	u := r.read.upload
	if m.Size == 0 {
		return Progress{}, s.forgotten(now, r)
	}
	if err := r.read.admit(m); err != nil {
		return Progress{}, err
	}
	if !r.read.paired {
		r.medium.Began(now, r.Request, min(r.read.asked.To, m.Size)-m.From)
		r.read.began = now
	}
	r.read.paired = m.More
	if u.answer == nil && !u.ended {
		s.identify(now, r.read, m)
	}
	if !u.ended {
		u.answer.Add(p, m.From, m.Data)
	}
	if m.More {
		return Progress{}, nil
	}
	s.finish(now, p, r, now-r.read.began)
	if u.ended {
		return Progress{Timed: true}, nil
	}
	u.answer.Unexpect(r.read.asked)
	if !u.answer.Complete() {
		return Progress{Timed: true, Upload: u}, nil
	}
	return s.complete(now, u), nil
}

// admit checks that a chunk is the next of a read, and that the read ends with its last.
func (r *read) admit(m *wire.Chunk) error {
	a := r.upload.answer
	end := m.From + len(m.Data)
	sized := m.Size > 0 && m.Size <= wire.MaxTransfer && (a == nil || a.Size == m.Size)
	named := a != nil || m.Sum != nil || r.upload.ended
	last := min(r.asked.To, m.Size)
	if !sized || !named || m.From != r.next || end > last || m.More == (end == last) || m.More && r.paired {
		return errUnasked
	}
	r.next = end
	return nil
}

// identify takes the first chunk of an upload. Whatever others have sent of the same answer need not come again.
func (s *Scheduler) identify(now time.Duration, r *read, m *wire.Chunk) {
	u := r.upload
	key := answer.Key{Sum: *m.Sum, Size: m.Size}
	if u.Private {
		key.Owner = u.Subject
	} else if u.Peer.alone {
		key.Owner = u.Peer
	}
	if u.helps != nil && key != u.helps.Key {
		u.Peer.differs = u.helps.Key
		s.abandon(now, u)
		return
	}
	u.answer = s.answers.Open(key)
	u.answer.Expect(r.asked)
}

// forgotten takes a peer's word that it no longer has an answer. What has come of it is kept for the next try.
func (s *Scheduler) forgotten(now time.Duration, r *request) error {
	u := r.read.upload
	if !u.ended {
		u.Peer.forgotten++
		if u.Kept || u.Peer.forgotten > maxForgotten {
			return errForgotten
		}
		s.abandon(now, u)
	}
	r.medium.Began(now, r.Request, 0)
	s.finish(now, u.Peer, r, 0)
	return nil
}

// complete ends every upload of an answer whose last byte has come through one of them.
func (s *Scheduler) complete(now time.Duration, u *Upload) Progress {
	a := u.answer
	u.Peer.forgotten = 0
	s.Abandon(now, func(other *Upload) bool { return other != u && (other.answer == a || other.helps == a) })
	m, err := a.Message()
	if err != nil && len(a.Senders()) > 1 {
		// Nothing says which of them lied, so each is asked for its next answers alone.
		for _, sender := range a.Senders() {
			sender.(*Peer).alone = true
		}
		s.abandon(now, u)
		return Progress{Timed: true}
	}
	if err == nil && u.Private && len(a.Senders()) > 1 {
		a.Reopen() // it outlasted a connection, so this one too may end before its peer is told that it came
	}
	s.end(now, u)
	return Progress{Timed: true, Upload: u, Complete: true, Answer: m}
}

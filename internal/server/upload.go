package server

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/answer"
	"lifeboat/internal/clock"
	"lifeboat/internal/planner"
	"lifeboat/internal/run"
	"lifeboat/internal/wire"
)

// A client that keeps saying that it no longer has its answers would be asked for ever.
const maxForgotten = 16

const (
	// A request for a slice asks for one packet's worth, which is often all of it.
	firstOfSlice = 1200
	// A phone decodes its slice and codes part of it again. If a busy one were given up on, that work would be wasted.
	cuttingTakes = 2 * time.Second
)

// An upload is one client's part in sending an answer: history, a batch of its outbox, excluded runs, or the directory.
type upload struct {
	id      uint32
	session *session
	kind    int
	answer  *answer.Answer // nil until the first chunk says which it is
	// helps is the answer that another holder is sending, if this one was asked to send some of it too.
	helps *answer.Answer
	ended bool

	piece     planner.Piece // with a holder, if it is history
	proofs    bool          // it is symbols, and their proofs were asked for too
	excluded  *excludedAsk  // if it is runs that a revocation excludes
	directory bool          // it is parts of the directory
}

// A read is a request for some bytes of an upload.
type read struct {
	upload *upload
	asked  answer.Range
	next   int           // where its next chunk must start
	began  time.Duration // when the first of a pair of chunks came
	paired bool
}

func (u *upload) isOutbox() bool { return u.piece.Holder == nil && u.excluded == nil && !u.directory }

// subject is what the upload is of: a page, or else a holder's outbox.
func (u *upload) subject() any {
	if u.piece.Holder != nil {
		return u.piece.Page()
	}
	return u.session.holder
}

// startUpload returns the read that must go in the upload's Ask, and its airtime.
func (s *Server) startUpload(u *upload) (wire.Read, time.Duration) {
	h := u.session.holder
	u.id = s.nextTransfer()
	s.uploads = append(s.uploads, u)
	first := answer.Range{To: s.mediumOf(h).Size(&h.link)}
	if u.helps != nil || s.begun[u.subject()] {
		first.To = 0 // the start has probably come already
	}
	if u.piece.Level != run.Sliced {
		return s.expect(u, first)
	}
	// The channel is free while a phone cuts a slice, so the request is small and takes no room.
	m, airtime := s.expect(u, answer.Range{To: firstOfSlice})
	r := u.session.requests[len(u.session.requests)-1]
	r.Discount()
	r.work = cuttingTakes
	return m, airtime
}

func (s *Server) expect(u *upload, bytes answer.Range) (wire.Read, time.Duration) {
	r := s.track(u.session, u.id, bytes.Len(), u.answer == nil)
	r.read = &read{upload: u, asked: bytes, next: bytes.From}
	if u.isOutbox() {
		u.session.outbox.airtime += r.Airtime()
	}
	return wire.Read{Transfer: u.id, From: bytes.From, Bytes: bytes.Len()}, r.Airtime()
}

// readMore asks for the next bytes of an upload, if any are left to ask for, and returns their airtime.
func (s *Server) readMore(u *upload) time.Duration {
	h := u.session.holder
	bytes, ok := u.answer.Next(s.mediumOf(h).Size(&h.link))
	if !ok {
		return 0
	}
	u.answer.Expect(bytes)
	m, airtime := s.expect(u, bytes)
	s.sendNow(u.session, &m)
	return airtime
}

var errUnasked = errors.New("a chunk that was not asked for")

func (s *Server) onChunk(now clock.Now, c *session, m *wire.Chunk) error {
	i := slices.IndexFunc(c.requests, func(r *request) bool { return r.read != nil })
	if i < 0 || c.requests[i].transfer != m.Transfer {
		return errUnasked
	}
	r := c.requests[i]
	u := r.read.upload
	if m.Size == 0 {
		return s.onForgotten(now, r)
	}
	if err := r.read.admit(m); err != nil {
		return err
	}
	if !r.read.paired {
		r.medium.Began(now.Mono, r.Request, min(r.read.asked.To, m.Size)-m.From)
		r.read.began = now.Mono
	}
	r.read.paired = m.More
	if u.answer == nil && !u.ended {
		s.identifyAnswer(r.read, m)
	}
	if !u.ended {
		u.answer.Add(c, m.From, m.Data)
	}
	if m.More {
		return nil
	}
	var err error
	if !u.ended {
		err = s.endRead(r.read)
	}
	if !c.closed {
		s.finish(now.Mono, c, r, now.Mono-r.read.began)
	}
	if u.isOutbox() && !u.ended {
		s.weighOutbox(u)
	}
	return err
}

func (s *Server) endRead(r *read) error {
	a := r.upload.answer
	a.Unexpect(r.asked)
	if a.Complete() {
		return s.complete(r.upload)
	}
	return nil
}

// admit checks that a chunk is the next of a read, and that the read ends with its last.
func (r *read) admit(m *wire.Chunk) error {
	a, end := r.upload.answer, m.From+len(m.Data)
	sized := m.Size > 0 && m.Size <= wire.MaxTransfer && (a == nil || a.Size == m.Size)
	named := a != nil || m.Sum != nil || r.upload.ended
	last := min(r.asked.To, m.Size)
	if !sized || !named || m.From != r.next || end > last || m.More == (end == last) || m.More && r.paired {
		return errUnasked
	}
	r.next = end
	return nil
}

// identifyAnswer takes the first chunk of an upload. Whatever others have sent of the same answer need not come again.
func (s *Server) identifyAnswer(r *read, m *wire.Chunk) {
	u := r.upload
	key := answer.Key{Sum: *m.Sum, Size: m.Size}
	if u.isOutbox() {
		key.Owner = u.session.holder
	} else if u.session.alone {
		key.Owner = u.session
	}
	if u.helps != nil && key != u.helps.Key {
		u.session.differs = u.helps.Key
		s.endUpload(u, planner.Abandoned)
		return
	}
	u.answer = s.answers.Open(key)
	u.answer.Expect(r.asked)
}

// onForgotten takes a client's word that it no longer has an answer. What has come of it is kept for the next try.
func (s *Server) onForgotten(now clock.Now, r *request) error {
	u := r.read.upload
	c := u.session
	if !u.ended {
		c.forgotten++
		if u.isOutbox() || c.forgotten > maxForgotten {
			return errors.New("an answer that is not sent to its end")
		}
		s.endUpload(u, planner.Abandoned)
	}
	r.medium.Began(now.Mono, r.Request, 0)
	s.finish(now.Mono, c, r, 0)
	return nil
}

// complete acts on an answer whose last byte has come through an upload.
func (s *Server) complete(u *upload) error {
	c, a := u.session, u.answer
	c.forgotten = 0
	m, err := a.Message()
	outcome := planner.Useless
	switch {
	case err != nil && len(a.Senders()) > 1:
		// Nothing says which of them lied, so each is asked for its next answers alone.
		for _, sender := range a.Senders() {
			sender.(*session).alone = true
		}
		outcome = planner.Abandoned
	case s.askedTooLittle(u):
		outcome = planner.Abandoned
	case u.piece.Holder != nil:
		outcome = s.takeHistory(c.holder, u.piece, m)
	}
	s.endUploads(func(other *upload) bool { return other != u && (other.answer == a || other.helps == a) })
	s.endUpload(u, outcome)
	switch {
	case u.excluded != nil && outcome != planner.Abandoned:
		s.takeExcluded(u, m)
	case u.directory && outcome != planner.Abandoned:
		s.takeDirectory(c.holder, m)
	case u.isOutbox():
		batch, ok := m.(*wire.Submit)
		if !ok {
			return errors.New("an outbox that is not a batch of writes")
		}
		return s.onSubmit(c, batch, true)
	}
	return nil
}

// endUploads abandons the uploads that pass a test.
func (s *Server) endUploads(test func(*upload) bool) {
	for _, u := range slices.Clone(s.uploads) {
		if test(u) {
			s.endUpload(u, planner.Abandoned)
		}
	}
}

func (s *Server) endUpload(u *upload, outcome planner.Outcome) {
	u.ended = true
	s.uploads = slices.DeleteFunc(s.uploads, func(other *upload) bool { return other == u })
	if u.answer != nil {
		for _, r := range u.session.requests {
			if r.read != nil && r.read.upload == u {
				u.answer.Unexpect(r.read.asked)
			}
		}
		s.answers.Close(s.now.Mono, u.answer)
		s.noteBegun(u)
		if !u.answer.Complete() {
			outcome = planner.Cut
		}
	}
	if u.piece.Holder != nil {
		s.planner.Done(u.piece, outcome)
	}
	s.wake()
}

// noteBegun remembers the subjects of answers that were left unfinished.
func (s *Server) noteBegun(u *upload) {
	if u.answer.Complete() {
		delete(s.begun, u.subject())
		return
	}
	if s.begun == nil {
		s.begun = map[any]bool{}
	}
	s.begun[u.subject()] = true
}

package transfer

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"lifeboat/internal/core/server/air/answer"
	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/format/wire"
)

const (
	// An answer that takes work to make is asked for one packet's worth at first, which is often all of it.
	firstAfterWork = 1200
	// A second peer joins in an answer only if this many requests of it are left.
	worthHelping = 4
)

// An Upload is one peer's part in sending an answer. The host sets the exported fields.
type Upload struct {
	Peer    *Peer
	Kind    Kind // it may be changed at any time
	Purpose any  // the host's own record of it
	// Subject is what the answer is of, and must be comparable. An upload of a subject that was left unfinished does
	// not begin by asking for the first bytes, which have probably come already.
	Subject any

	Private     bool          // only uploads of the same subject may add to its answer
	Kept        bool          // its peer must keep the answer until it has sent the end
	Replaceable bool          // another peer could be asked instead, so it is abandoned if this one stalls
	Divisible   bool          // other peers may give the very same answer, and so send part of it
	Awaited     bool          // somebody is waiting for it, so it goes before others of its kind, even if its peer is slow
	Work        time.Duration // how long its peer may take to make the answer; the channel is free meanwhile
	Expected    int           // about how many bytes the answer has, or zero if that is not known
	Helps       *Upload       // the one whose answer it is to send part of, or nil

	id      uint32
	answer  *answer.Answer // nil until the first chunk says which it is
	helps   *answer.Answer
	airtime time.Duration
	ended   bool
}

// Unasked is how many bytes of its answer are known to be left to ask for.
func (u *Upload) Unasked() int {
	if u.answer == nil {
		return 0
	}
	return u.answer.Unasked()
}

// Airtime is what the upload has taken so far, and would take to finish.
func (s *Scheduler) Airtime(u *Upload) time.Duration {
	return u.airtime + s.mediumOf(u.Peer).Airtime(u.Peer.link, u.Unasked())
}

// Uploads yields those that are under way, in the order that they are served.
func (s *Scheduler) Uploads() iter.Seq[*Upload] { return slices.Values(s.uploads) }

// Upload starts one. It returns the read that must go in the message that asks for the answer, and that read's airtime.
func (s *Scheduler) Upload(now time.Duration, u *Upload) (wire.Read, time.Duration) {
	u.id = s.nextID()
	place := slices.IndexFunc(s.uploads, func(other *Upload) bool { return u.Awaited && !other.Awaited && other.Kind == u.Kind })
	if place < 0 {
		place = len(s.uploads)
	}
	s.uploads = slices.Insert(s.uploads, place, u)
	first := answer.Range{To: s.mediumOf(u.Peer).Size(u.Peer.link)}
	if u.Helps != nil {
		u.helps = u.Helps.answer
	}
	switch {
	case u.Work > 0 && u.Peer.link.Measured(): // one packet would not show a new peer's speed
		first.To = firstAfterWork
	case u.helps != nil, s.begun[u.Subject]:
		first.To = 0
	}
	r := s.expect(now, u, first)
	if u.Work > 0 {
		r.Discount()
		r.work = u.Work
	}
	return r.read.message(), r.Airtime()
}

// readMore asks for about so many more bytes of an upload that has some left to ask for, and returns their airtime.
func (s *Scheduler) readMore(now time.Duration, u *Upload, size int) time.Duration {
	bytes, _ := u.answer.Next(size)
	u.answer.Expect(bytes)
	r := s.expect(now, u, bytes)
	s.host.Send(u.Peer, new(r.read.message()), false)
	return r.Airtime()
}

func (s *Scheduler) expect(now time.Duration, u *Upload, bytes answer.Range) *request {
	order := flow.Order{Bytes: bytes.Len(), Unready: u.answer == nil, Movable: u.Kind == History}
	if u.answer == nil && u.Expected > 0 {
		order.Bytes = min(order.Bytes, u.Expected)
	}
	r := s.track(now, u.Peer, u.id, order)
	r.read = &read{upload: u, asked: bytes, next: bytes.From}
	u.airtime += r.Airtime()
	return r
}

// Longest is the divisible upload of a kind with the most left for each of its senders, if that is much. When there is
// room and nothing else to ask for, an access point may be idle, and another peer can help with that one.
func (s *Scheduler) Longest(m *Medium, kind Kind) (longest *Upload) {
	senders := map[*answer.Answer]int{}
	for _, u := range s.uploads {
		senders[cmp.Or(u.answer, u.helps)]++
	}
	most := 0
	for _, u := range s.uploads {
		if u.Kind != kind || !u.Divisible || u.answer == nil || u.answer.Owner != nil || u.Peer.wired != m.Wired {
			continue
		}
		left := u.Unasked() / senders[u.answer]
		if left > max(most, worthHelping*s.mediumOf(u.Peer).Size(u.Peer.link)) {
			longest = u
			most = left
		}
	}
	return longest
}

// CanHelp reports whether nothing is known against a peer's sending part of an upload's answer.
func (p *Peer) CanHelp(u *Upload) bool { return !p.alone && p.differs != u.answer.Key }

// Abandon ends the uploads that pass a test. What has come of their answers is kept for the next try.
func (s *Scheduler) Abandon(now time.Duration, test func(*Upload) bool) {
	for _, u := range slices.Clone(s.uploads) {
		if !u.ended && test(u) {
			s.abandon(now, u)
		}
	}
}

func (s *Scheduler) abandon(now time.Duration, u *Upload) {
	s.end(now, u)
	s.host.Abandoned(u, u.answer != nil && !u.answer.Complete())
}

func (s *Scheduler) end(now time.Duration, u *Upload) {
	u.ended = true
	s.uploads = slices.DeleteFunc(s.uploads, func(other *Upload) bool { return other == u })
	s.Wake()
	if u.answer == nil {
		return
	}
	for _, r := range u.Peer.requests {
		if r.read != nil && r.read.upload == u {
			u.answer.Unexpect(r.read.asked)
		}
	}
	s.answers.Close(now, u.answer)
	if u.answer.Complete() {
		delete(s.begun, u.Subject)
	} else {
		s.begun[u.Subject] = true
	}
}

package live

import (
	"errors"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A server keeps a post until the apps' own lists and syncs have had time to bring its write.
	serverKeeps = 10 * time.Second
	serverBytes = 4 << 20
	expireEvery = time.Second
	// Even in a turn that is shared, each batch takes some bytes of its own.
	leastBetweenBatches = LongestTurn / 4
)

// A Server is a server's part as a relay. It runs a hub's code for subscriptions and batches, but has only the last few
// seconds' posts. So it never says that a topic is covered, or that a phone has been heard.
type Server struct {
	view     *View
	admits   func(e *event.Event, from event.PhoneID) bool
	kept     []keptPost // in order of arrival
	expireAt time.Duration
}

type keptPost struct {
	*Item
	until time.Duration
}

// NewServer needs only the Site, KeyOf and Send of its Config. Admits says whether a write that a phone has brought could be stamped.
func NewServer(cfg Config, topics func(*event.Event) []post.Topic, admits func(e *event.Event, from event.PhoneID) bool) *Server {
	v := New(cfg)
	v.Topics, v.hub, v.onServer = topics, true, true
	return &Server{view: v, admits: admits}
}

// Receive takes a Watch, a Posts or a NextPosts. After an error the connection must be closed.
func (s *Server) Receive(now time.Duration, from Route, message wire.Message) error {
	s.view.Advance(Time{Now: now, Running: now})
	p := s.view.peer(from)
	p.in.posts.Short, p.out.posts.Short = true, len(s.view.peers) > 2*cellPhones // or thousands of phones would take 100 kB each
	switch message := message.(type) {
	case *wire.Watch:
		return s.onWatch(&p.feed, message)
	case *wire.Posts:
		return s.onPosts(p, message)
	case *wire.NextPosts:
		s.view.onNextPosts(&p.feed)
	}
	return nil
}

func (s *Server) onWatch(f *feed, w *wire.Watch) error {
	if w.Start {
		*f = feed{started: true, all: w.All, topics: map[post.Topic]bool{}}
	}
	if !validWatch(w) {
		return errMalformed
	} else if !f.started {
		return nil
	}
	f.read, f.owesAnswer, f.hurried = w.Number, w.Start, w.Start
	for i := range w.Add {
		w.Add[i].Marks = nil // or it would ask for the older posts that they sum up
	}
	err := s.view.subscribe(f, w)
	if w.Lacks > 0 {
		s.dropOlder(f, time.Duration(min(w.Lacks, serverKeeps.Milliseconds()))*time.Millisecond)
	}
	f.backlogs = slices.DeleteFunc(f.backlogs, func(b backlog) bool { return len(b.items) == 0 }) // nobody waits to hear that
	return err
}

// dropOlder takes out of a feed's backlogs the posts that came here longer ago than some time.
func (s *Server) dropOlder(f *feed, age time.Duration) {
	older := map[*Item]bool{}
	for _, k := range s.kept {
		if k.until-serverKeeps < s.view.time.Now-age {
			older[k.Item] = true
		}
	}
	for i := range f.backlogs {
		f.backlogs[i].items = slices.DeleteFunc(f.backlogs[i].items, func(it *Item) bool { return older[it] })
	}
}

func (s *Server) onPosts(from *peer, batch *wire.Posts) error {
	posts, err := from.in.posts.Unpack(batch.Signatures, batch.Packed)
	if err != nil {
		return err
	}
	from.owesNext = from.owesNext || batch.Ack
	for _, p := range posts {
		if err := s.take(from, p); err != nil {
			return err
		}
	}
	return nil
}

// TakeSubmitted is the server's side of PostWithSubmit. After an error the connection must be closed.
func (s *Server) TakeSubmitted(now time.Duration, from Route, batch *wire.Submit) error {
	if batch.Count > wire.MaxUnasked || len(batch.Posts) > batch.Count {
		return errMalformed
	}
	writes, err := batch.Events()
	if err != nil {
		return err
	}
	s.view.Advance(Time{Now: now, Running: now})
	for _, signed := range batch.Posts {
		id := writes[len(writes)-1].ID
		id.Counter = signed.Counter
		i := slices.IndexFunc(writes, func(e event.Event) bool { return e.ID == id })
		if i < 0 {
			return errMalformed
		}
		if p := post.Of(signed.Signature, &writes[i]); len(p) <= post.MaxBytes {
			if err := s.take(s.view.peer(from), p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Server) take(from *peer, p post.Post) error {
	v := s.view
	if v.pool.has(p.Hash()) || v.pool.bytes > serverBytes {
		return nil
	}
	it, err := v.check(p)
	if errors.Is(err, errUntrusted) {
		return nil
	} else if err != nil {
		return err
	}
	if e, _ := p.Event(); len(it.topics) > 0 && s.admits(&e, from.Phone) { // check has decoded it
		v.add(from, it, true)
		s.kept = append(s.kept, keptPost{it, v.time.Now + serverKeeps})
	}
	return nil
}

// Unsubscribe ends a connection's subscription, and drops what was waiting for it.
func (s *Server) Unsubscribe(from Route) { s.view.peer(from).feed = feed{} }

// JoinTurn is told that something else is being sent on a link. The posts that are waiting for it go too, unless it has
// only just had a batch. Its next turn is then a whole period away.
func (s *Server) JoinTurn(now time.Duration, l Link) {
	v := s.view
	v.Advance(Time{Now: now, Running: now})
	for _, p := range v.peers {
		if p.Link == l && len(p.feed.fresh) > 0 && now-p.feed.sentAt >= leastBetweenBatches {
			p.feed.goNow(now)
			v.serve(p)
		}
	}
}

// Closed notes that a connection has ended.
func (s *Server) Closed(l Link) { s.view.Closed(l) }

// Step sends whatever is due.
func (s *Server) Step(now time.Duration) {
	s.view.Advance(Time{Now: now, Running: now})
	if now >= s.expireAt {
		s.expireAt = now + expireEvery
		s.expire()
	}
	s.view.sendBatches()
}

// expire forgets the posts that are too old, and those of an author that has just been revoked.
func (s *Server) expire() {
	v := s.view
	s.kept = slices.DeleteFunc(s.kept, func(k keptPost) bool {
		_, trusted := v.cfg.KeyOf(k.id.Phone)
		gone := v.time.Now >= k.until || !trusted
		if gone {
			v.pool.remove(k.Item)
		}
		return gone
	})
	for _, p := range v.peers {
		p.feed.fresh = slices.DeleteFunc(p.feed.fresh, func(it *Item) bool { return !v.pool.has(it.hash) })
		p.feed.dropLost(&v.pool)
		p.feed.cut = nil // no topic is claimed to be whole
	}
}

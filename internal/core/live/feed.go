package live

import (
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A subscriber is sent nothing once it has been silent for this long. It has most likely found a server.
	lapseAfter = 2*renewEvery + 4*time.Second
	// When a hub finds a server, its members are about to. Only those who still ask after this long are sent any more.
	findServerWithin = 5 * time.Second
	// Once so much news is waiting for a peer, the rest counts as late.
	maxFresh = 128
	// The first topics of a Watch are those that staff are waiting for.
	toldWhenDone = 16
)

// A feed is a peer's subscription here, and what is waiting to be sent to it.
type feed struct {
	started bool
	all     bool
	topics  map[post.Topic]bool
	phones  []event.PhoneID
	read    uint32        // the number of its last Watch
	askedAt time.Duration // when that came, by Time.Running

	fresh    []*Item   // news, which goes in the next batch
	late     []*Item   // posts that are not news, or did not fit; they go at a backlog's pace
	backlogs []backlog // the most pressing first
	cut      map[post.Topic]bool
	fetch    []wire.Digest

	owesAnswer, owesHeard, owesYours bool

	// These are what it has been sent of each.
	toldWords  map[event.PhoneID]*word
	hasOutside map[wire.Outside]bool
	toldVisits map[event.ID]*word // by boot
	hasLists   []wire.Visitors

	sentAt     time.Duration // when it was last sent a batch
	slotAt     time.Duration // when its next batch is due; zero while nothing waits
	awaitsNext bool          // it has been sent some of a backlog, and has not asked for more
	pulled     bool          // it has asked for more, or for a new topic
	urgent     bool          // staff are waiting for that topic, so its first batch is not paced
}

// A backlog is the posts of a topic that a peer lacked when it subscribed.
type backlog struct {
	topic post.Topic
	items []*Item // the oldest first
	quiet bool    // the peer is not told when this one is done, but only when all are
}

func (f *feed) wants(it *Item) bool {
	return f.all || slices.ContainsFunc(it.topics, func(topic post.Topic) bool { return f.topics[topic] })
}

func (f *feed) queue(it *Item, fresh bool) {
	if fresh && len(f.fresh) < maxFresh {
		f.fresh = append(f.fresh, it)
	} else {
		f.late = append(f.late, it)
	}
}

func (f *feed) hasBacklog() bool { return len(f.late)+len(f.backlogs) > 0 }

func (f *feed) waiting() bool { return len(f.fresh)+len(f.cut) > 0 || f.hasBacklog() }

func (f *feed) noteCut(topic post.Topic) {
	if f.cut == nil {
		f.cut = map[post.Topic]bool{}
	}
	f.cut[topic] = true
}

// dropLost stops holding on to posts that have left the pool, so that a slow peer takes no memory beyond the pool's.
func (f *feed) dropLost(p *pool) {
	lost := func(it *Item) bool {
		if p.has(it.hash) {
			return false
		}
		for _, topic := range it.topics {
			if !f.started || f.all || f.topics[topic] {
				f.noteCut(topic)
			}
		}
		return true
	}
	f.late = slices.DeleteFunc(f.late, lost)
	for i := range f.backlogs {
		f.backlogs[i].items = slices.DeleteFunc(f.backlogs[i].items, lost)
	}
}

// catchUp puts what the peer lacks of some topics ahead of its other backlogs. It returns the topics of which the peer has more.
func (f *feed) catchUp(p *pool, digests []wire.Digest) (behind []post.Topic) {
	if len(digests) == 0 {
		return nil
	}
	var first []backlog
	named := map[post.Topic]bool{}
	for _, d := range digests {
		if named[d.Topic] {
			continue
		}
		named[d.Topic] = true
		lacked, hasMore := p.compare(d)
		first = append(first, backlog{topic: d.Topic, items: lacked, quiet: len(first) >= toldWhenDone})
		if hasMore {
			behind = append(behind, d.Topic)
		}
	}
	f.backlogs = slices.Concat(first, slices.DeleteFunc(f.backlogs, func(b backlog) bool { return named[b.topic] }))
	f.pulled = true
	return behind
}

func validDigests(digests []wire.Digest) bool {
	return len(digests) <= wire.MaxTopics && !slices.ContainsFunc(digests, func(d wire.Digest) bool { return len(d.Marks) > wire.MaxMarks })
}

func (v *View) onWatch(p *peer, w *wire.Watch) error {
	if !validDigests(w.Add) || len(w.Drop) > wire.MaxTopics || len(w.Phones) > wire.MaxHeard {
		return errMalformed
	}
	p.offset = time.Duration(w.Clock)*time.Millisecond - v.clock
	f := &p.feed
	switch {
	case w.Number == 0: // it has gone to another hub
		*f = feed{}
		if p != v.uplink {
			p.watch = nil
		}
		return nil
	case p.Dialled && p != v.uplink:
		v.endWatch(p)
		return nil
	case p.Dialled && !v.hub: // it was sent while this phone was a hub, and exchanged posts with that one
		return nil
	case w.Start:
		v.setHub(true)
		*f = feed{started: true, all: w.All, topics: map[post.Topic]bool{}, owesYours: !w.All}
		if !p.Dialled {
			p.watch = nil
		}
	}
	if w.Serverless && !v.justServed(v.time.Running) {
		v.helpUntil = v.time.Now + lapseAfter
	}
	v.keepUntil = v.time.Now + keepFor
	f.read, f.askedAt, f.owesAnswer = w.Number, v.time.Running, true
	if !f.started {
		return nil
	}
	f.owesHeard = f.owesHeard || w.Ask || len(w.Phones) > 0
	if len(w.Phones) > 0 {
		f.phones = w.Phones
	}
	if f.all {
		v.subscribeToAll(f, w)
		return nil
	}
	return v.changeTopics(f, w)
}

func (v *View) subscribeToAll(f *feed, w *wire.Watch) {
	if !w.Start {
		return
	}
	digests := w.Add
	for _, topic := range v.pool.byRecency() { // catchUp goes by the first digest of each topic
		digests = append(digests, wire.Digest{Topic: topic})
	}
	f.catchUp(&v.pool, digests)
}

func (v *View) changeTopics(f *feed, w *wire.Watch) error {
	for _, topic := range w.Drop {
		delete(f.topics, topic)
	}
	for _, d := range w.Add {
		f.topics[d.Topic] = true
	}
	if len(f.topics) > wire.MaxTopics {
		return errMalformed
	}
	f.backlogs = slices.DeleteFunc(f.backlogs, func(b backlog) bool { return !f.topics[b.topic] })
	f.urgent = f.urgent || !w.Start && len(w.Add) > 0
	// A hub that has restarted gets back from its members what absent authors had posted. It asks only one for each topic.
	for _, topic := range f.catchUp(&v.pool, w.Add) {
		if !v.fetched[topic] && len(f.fetch) < wire.MaxTopics {
			v.fetched[topic] = true
			f.fetch = append(f.fetch, v.pool.digest(topic))
		}
	}
	return nil
}

// justServed reports whether, at some time, the phone had yet to have its present server for long.
func (v *View) justServed(at time.Duration) bool {
	return !v.serverless && v.servedAt != 0 && at < v.servedAt+findServerWithin
}

// lapsed reports whether a peer is to be sent nothing but answers.
func (v *View) lapsed(p *peer) bool {
	return p != v.uplink && (v.time.Running-p.feed.askedAt > lapseAfter || v.justServed(p.feed.askedAt))
}

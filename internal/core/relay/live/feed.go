package live

import (
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A subscriber is sent nothing once it has been silent for this long.
	lapseAfter = 2*renewEvery + 4*time.Second
	// Once so much news is waiting for a peer, the rest counts as late.
	maxFresh = 128
	// The first topics of a Watch are those that staff are waiting for.
	toldWhenDone = 16
)

// A feed is a peer's subscription here, and what is waiting to be sent to it.
type feed struct {
	started  bool
	all      bool
	topics   map[post.Topic]bool
	onScreen []post.Topic // as in its last Watch
	phones   []event.PhoneID
	read     uint32        // the number of its last Watch
	askedAt  time.Duration // when that came, by Time.Running

	fresh    []*Item             // news, which goes in the next batch
	late     [priorities][]*Item // posts that are not news, or did not fit; they go at a backlog's pace
	backlogs []backlog           // the most pressing first
	cut      map[post.Topic]bool
	fetch    []wire.Digest
	shown    map[uint64]bool // as in its Watch, until it drops a topic

	owesAnswer, owesHeard, owesYours, owesOutside bool
	hurried                                       bool                   // the answer cannot wait for the peer's turn
	probed                                        bool                   // the answer asks to be acknowledged
	owesHeardOf                                   map[event.PhoneID]bool // word is owed on these, even if not on all

	hasOutside  map[wire.Outside]bool // those that it has been sent, or has sent
	hasSearched event.Spans           // likewise

	sentAt    time.Duration // when it was last sent a batch
	slotAt    time.Duration // when its next batch is due; zero while nothing waits
	heldSince time.Duration // by Time.Running, since when the window has held that batch back; zero if it has not
	flight    flight
	pulled    bool // it has acknowledged a batch, or asked for a new topic
	urgent    bool // staff are waiting for that topic, so its first batch is not paced
}

// A backlog is the posts of a topic that a peer lacked when it subscribed.
type backlog struct {
	topic    post.Topic
	priority priority
	items    []*Item // the oldest first
	quiet    bool    // the peer is not told when this one is done, but only when all of its ward's care is
}

func (f *feed) wants(it *Item) bool {
	return f.all || slices.ContainsFunc(it.topics, func(topic post.Topic) bool { return f.topics[topic] })
}

func (f *feed) queue(it *Item, fresh bool) {
	if fresh && len(f.fresh) < maxFresh {
		f.fresh = append(f.fresh, it)
	} else {
		p := f.priorityOfPost(it)
		f.late[p] = append(f.late[p], it)
	}
}

func (f *feed) oweHeardOf(phone event.PhoneID) {
	if f.owesHeardOf == nil {
		f.owesHeardOf = map[event.PhoneID]bool{}
	}
	f.owesHeardOf[phone] = true
}

// owesWord reports whether the peer is to be told who has been heard, or of records outside the view.
func (f *feed) owesWord() bool { return f.owesHeard || f.owesOutside || len(f.owesHeardOf) > 0 }

// hasItems reports whether some backlog has a post in it.
func (f *feed) hasItems() bool {
	return f.countLate() > 0 || slices.ContainsFunc(f.backlogs, func(b backlog) bool { return len(b.items) > 0 })
}

func (f *feed) countLate() int {
	return len(f.late[wardCare]) + len(f.late[siteWide]) + len(f.late[routine])
}

func (f *feed) hasBacklog() bool { return f.countLate()+len(f.backlogs) > 0 }

// hasBacklogTo is hasBacklog, down to some priority.
func (f *feed) hasBacklogTo(lowest priority) bool {
	return slices.ContainsFunc(f.late[:lowest+1], func(late []*Item) bool { return len(late) > 0 }) ||
		slices.ContainsFunc(f.backlogs, func(b backlog) bool { return b.priority <= lowest })
}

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
	for p := range f.late {
		f.late[p] = slices.DeleteFunc(f.late[p], lost)
	}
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
		lacked = slices.DeleteFunc(lacked, func(it *Item) bool { return f.shown[it.mark] })
		quiet := len(first) >= toldWhenDone && (f.all || priorityOf(d.Topic) == wardCare)
		first = append(first, backlog{topic: d.Topic, priority: f.priorityOf(d.Topic), items: lacked, quiet: quiet})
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

func validWatch(w *wire.Watch) bool {
	return validDigests(w.Add) && max(len(w.AddBlank), len(w.Drop)) <= wire.MaxTopics && max(len(w.AddPhones), len(w.DropPhones)) <= wire.MaxHeard &&
		len(w.Shown) <= wire.MaxShown && len(w.OnScreen) <= toldWhenDone
}

func (v *View) onWatch(p *peer, w *wire.Watch) error {
	if !validWatch(w) {
		return errMalformed
	}
	if p.reliesUntil = 0; w.Serverless {
		p.reliesUntil = v.time.Now + lapseAfter
	}
	p.offset = time.Duration(w.Clock)*time.Millisecond - v.clock
	f := &p.feed
	switch {
	case w.Number == 0: // it has gone to another relay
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
			p.watch, p.table = nil, heard.Exchange{}
		}
	}
	v.keepUntil = v.time.Now + keepFor
	f.read, f.askedAt, f.owesAnswer = w.Number, v.time.Running, true
	if f.hurried = f.hurried || w.Hurry || w.Start || w.All || !f.started; !f.started {
		return nil
	}
	f.owesHeard = f.owesHeard || w.Ask
	for _, phone := range w.AddPhones {
		p.table.Forget(phone)
		f.oweHeardOf(phone)
	}
	if f.phones = changedPhones(f.phones, w); len(f.phones) > wire.MaxHeard {
		return errMalformed
	}
	return v.subscribe(f, w)
}

// changedPhones gives those that a subscriber wants to know about after a Watch.
func changedPhones(phones []event.PhoneID, w *wire.Watch) []event.PhoneID {
	if len(w.AddPhones)+len(w.DropPhones) == 0 {
		return phones
	}
	return append(added(slices.Concat(w.DropPhones, w.AddPhones), phones), w.AddPhones...)
}

// subscribe follows the topics of a Watch.
func (v *View) subscribe(f *feed, w *wire.Watch) error {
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
	digests := w.Digests()
	for _, topic := range v.pool.byRecency() { // catchUp goes by the first digest of each topic
		digests = append(digests, wire.Digest{Topic: topic})
	}
	f.catchUp(&v.pool, digests)
}

func (v *View) changeTopics(f *feed, w *wire.Watch) error {
	f.noteShown(w)
	f.noteOnScreen(w.OnScreen)
	for _, topic := range w.Drop {
		delete(f.topics, topic)
	}
	digests, isFirst := w.Digests(), len(f.topics) == 0
	for _, d := range digests {
		f.topics[d.Topic] = true
	}
	if len(f.topics) > wire.MaxTopics {
		return errMalformed
	}
	f.backlogs = slices.DeleteFunc(f.backlogs, func(b backlog) bool { return !f.topics[b.topic] })
	f.urgent = f.urgent || !isFirst && w.Adds()
	// A hub that has restarted gets back from its members what absent authors had posted. It asks only one for each topic.
	for _, topic := range f.catchUp(&v.pool, digests) {
		trimmed := topic.Class() == post.Routine && len(v.pool.of(topic)) >= topic.Limit() // the member's are most likely older
		if !v.fetched[topic] && !trimmed && len(f.fetch) < wire.MaxTopics {
			v.fetched[topic] = true
			f.fetch = append(f.fetch, v.pool.digest(topic))
		}
	}
	return nil
}

// lapsed reports whether a peer is to be sent nothing but answers. A subscription at a server lasts as long as its connection.
func (v *View) lapsed(p *peer) bool {
	return !v.onServer && p != v.uplink && v.time.Running-p.feed.askedAt > lapseAfter
}

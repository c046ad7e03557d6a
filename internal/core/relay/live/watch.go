package live

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	// A subscription is renewed this often. With it a phone says that it has nothing more to post, and asks who else has.
	renewEvery     = 10 * time.Second
	renewHubsEvery = 2 * time.Second
	// A hub that leaves a Watch unanswered for this much longer than is usual is left for another, if there is one.
	answerWithin = 1200 * time.Millisecond
	forgiveAfter = 30 * time.Second
	// A longer subscription follows the hub's answer to an empty one. A whole site subscribes at once, and the hub's window then paces it.
	topicsAtOnce = 128
)

// StoodStill is how late a timer must be to show that the phone was not running.
const StoodStill = 2 * time.Second

// A watch is this phone's subscription at a peer.
type watch struct {
	// These are numbers of Watch messages: the first and the last that were sent, the last that the peer has read, and the
	// last that it had read when it had nothing more to send.
	first, sent, read, current uint32

	waitsSince  time.Duration // by Time.Running, since when an answer has been due
	currentAt   time.Duration // likewise, when the peer last had nothing more to send
	behindSince time.Duration // likewise, since when each batch has said that more waits; zero if the last did not
	overdue     bool
	renewAt     time.Duration
	putOff      bool // that time has been moved once
	topics      map[post.Topic]*coverage
	onScreen    []post.Topic // as in the last Watch
	phones      []event.PhoneID
	phonesAsked uint32 // the number of the Watch that last added any
	version     int    // of the screens' wishes, when they were last sent
}

// A coverage is how far one topic of a subscription has been caught up on.
type coverage struct {
	asked     uint32 // the number of the Watch that last named it
	done, cut bool
}

func (w *watch) answered() bool { return w.read >= w.first }

// chooseUplink stays with a hub for as long as that answers, since each change costs a digest of every topic. But a phone
// that is a hub itself always goes to the best, or hubs could settle into pairs that never hear of each other.
func (v *View) chooseUplink(s Situation) {
	old := v.uplink
	if old != nil {
		w := old.watch
		late := w.read < w.sent && v.time.Running-w.waitsSince > answerWithin+s.Lag
		if late && !w.overdue {
			old.failedAt = v.time.Running
		}
		if w.overdue = late; !late && !v.hub {
			v.moveAt = v.time.Now + s.Stagger
			return
		}
	}
	if staffWait := v.time.Now < v.hurryUntil; (s.Rush || v.time.Now < v.moveAt) && !v.hub && !staffWait {
		return
	}
	var best *peer
	for _, r := range s.Routes {
		p := v.peer(r)
		if v.time.Running-p.failedAt > forgiveAfter {
			p.failedAt = 0
		}
		if best == nil || p.failedAt < best.failedAt {
			best = p
		}
	}
	if best != nil && v.joinedTo(best.Route, s.SameDevice) {
		best = nil
	}
	// If both hubs are slow, the channel is full, and to go back and forth would only fill it further.
	if best == old || old != nil && best != nil && best.failedAt != 0 && v.time.Running-best.failedAt < renewEvery {
		return
	}
	if old != nil {
		v.endWatch(old)
	}
	if v.uplink = best; best != nil {
		v.startWatch(best)
	}
}

// endWatch tells a hub that the phone has left it.
func (v *View) endWatch(p *peer) {
	p.feed, p.watch = feed{}, nil
	v.cfg.Send(p.Link, &wire.Watch{Clock: v.clock.Milliseconds()})
}

// joinedTo reports whether another hub exchanges posts with this one over a link of its own. Where two hubs have each
// subscribed at the other, the one with the higher number gives way.
func (v *View) joinedTo(hub Route, sameDevice func(hub, member Link) bool) bool {
	return hub.Phone < v.cfg.Self && slices.ContainsFunc(v.peers, func(p *peer) bool {
		return p != v.uplink && p.Phone == hub.Phone && p.feed.all && p.watch != nil && v.clock-p.spokeAt < 2*renewHubsEvery &&
			sameDevice(hub.Link, p.Link)
	})
}

// startWatch subscribes afresh. A hub subscribes to everything, and any other phone to what its screens need.
func (v *View) startWatch(p *peer) {
	p.watch = &watch{first: v.watches + 1, topics: map[post.Topic]*coverage{}}
	if p == v.uplink {
		p.feed, p.table = feed{}, heard.Exchange{}
	}
	message := &wire.Watch{Start: true, Ask: true}
	if v.hub {
		topics := v.pool.byRecency()
		for _, topic := range topics[:min(len(topics), wire.MaxTopics)] {
			message.Add = append(message.Add, v.pool.digest(topic))
		}
	} else {
		// The last hub's word on who was heard holds only for the topics that the phone had from that hub.
		clear(v.heard)
		v.author = author{}
		if len(v.screens.order) <= topicsAtOnce {
			v.describeChanges(p.watch, message)
			v.describePhones(p.watch, message)
		}
	}
	v.sendWatch(p, message)
}

// renewWatch tells a peer of any change in the subscription, and now and then that it still stands.
func (v *View) renewWatch(p *peer, stagger time.Duration) {
	if v.lapsed(p) {
		p.watch = nil
		return
	}
	w := p.watch
	if w == nil {
		if p.feed.all {
			v.startWatch(p) // two hubs exchange posts over one link
		}
		return
	}
	if w.renewAt != 0 && v.time.Now-w.renewAt > StoodStill && !v.hub && !w.putOff {
		w.renewAt, w.putOff = v.time.Now+stagger, true // phones that have stood still together must not renew together from then on
	}
	if !v.hub && w.version == 0 && len(v.screens.order) > topicsAtOnce && !w.answered() {
		return
	}
	if !v.hub && (v.congested || v.shortOfAir && w.read < w.sent) && v.time.Now >= v.hurryUntil { // see holdsBack
		return
	}
	sharesTurn := !v.hub && len(p.feed.fresh)+len(v.calls.answers) > 0 // with what is about to go
	message := &wire.Watch{Ask: v.time.Now >= w.renewAt || sharesTurn && v.time.Now >= w.renewAt-renewEvery/4}
	if !v.hub && w.version != v.screens.version {
		v.describeChanges(w, message)
		v.describePhones(w, message)
	}
	if message.Ask || message.Adds() || len(message.AddPhones) > 0 || v.opensSiteWide(w) {
		v.sendWatch(p, message)
	}
}

// opensSiteWide reports whether staff have opened a site-wide topic, and the hub may be holding that back.
func (v *View) opensSiteWide(w *watch) bool {
	isNew := func(topic post.Topic) bool { return !slices.Contains(w.onScreen, topic) }
	return !v.hub && slices.ContainsFunc(v.screens.siteWide, isNew)
}

// describeChanges puts in the next Watch how the screens' wishes differ from the subscription.
func (v *View) describeChanges(w *watch, message *wire.Watch) {
	s, isFirst := &v.screens, len(w.topics) == 0
	w.version = s.version
	for i, topic := range s.order {
		if c := w.topics[topic]; c == nil || !c.done && i < s.urgent {
			w.topics[topic] = &coverage{asked: v.watches + 1}
			if d := v.pool.digest(topic); i < toldWhenDone || len(d.Marks) > 0 {
				message.Add = append(message.Add, d)
			} else {
				message.AddBlank = append(message.AddBlank, topic)
			}
		}
	}
	if message.Adds() { // a patient who has left gets few posts, so that news can wait for a Watch that is needed
		message.Drop = slices.DeleteFunc(slices.Sorted(maps.Keys(w.topics)), func(topic post.Topic) bool { return s.topics[topic] })
		maps.DeleteFunc(w.topics, func(topic post.Topic, _ *coverage) bool { return !s.topics[topic] })
	}
	if isFirst {
		message.Shown = v.shown.marks()
	}
}

// describePhones does the same for the phones that the screens want to know about.
func (v *View) describePhones(w *watch, message *wire.Watch) {
	wanted := v.screens.phones
	if message.AddPhones = added(w.phones, wanted); len(message.AddPhones) > 0 {
		v.unwatch(message.AddPhones)
		message.DropPhones, w.phones = added(wanted, w.phones), wanted
		w.phonesAsked = v.watches + 1
	}
}

func (v *View) sendWatch(p *peer, message *wire.Watch) {
	w := p.watch
	if w.read >= w.sent {
		w.waitsSince = v.time.Running
	}
	v.watches++
	w.sent = v.watches
	if message.Ask {
		w.renewAt, w.putOff = v.time.Now+renewHubsEvery, false
	}
	if message.Ask && !v.hub {
		w.renewAt = v.time.Now + renewEvery - time.Duration(v.cfg.Boot%1024)*time.Millisecond // so that phones drift apart
		if message.Start {                                                                    // they subscribe together, and their renewals would fill a narrow channel
			w.renewAt -= renewEvery * 3 / 4 / 1024 * time.Duration(v.cfg.Boot/1024%1024)
		}
		p.feed.owesHeard, p.feed.owesAnswer = v.author.done, v.author.done
	}
	w.onScreen = v.screens.siteWide
	message.OnScreen, message.Hurry = w.onScreen, v.time.Now < v.hurryUntil
	message.Number, message.Clock, message.All, message.Serverless = w.sent, v.clock.Milliseconds(), v.hub, v.serverless
	v.cfg.Send(p.Link, message)
}

func (v *View) onPosts(p *peer, batch *wire.Posts) error {
	posts, errPosts := p.in.posts.Unpack(batch.Signatures, batch.Packed)
	news, errNews := p.in.unpackNews(batch.News)
	if err := cmp.Or(errPosts, errNews); err != nil {
		return err
	}
	p.offset = time.Duration(batch.Clock)*time.Millisecond - v.clock
	for i, one := range posts {
		if err := v.take(p, one, i < batch.Fresh); err != nil {
			return err
		}
	}
	p.owesNext, p.pull = p.owesNext || batch.Ack, flight{}
	p.apart = batch.Apart
	if p.bridges = batch.Bridged; p == v.uplink && v.server != nil {
		v.server.hubBridges = batch.Bridged
	}
	if p.watch != nil {
		v.takeAnswer(p, batch, news)
	}
	for _, topic := range news.Cut {
		v.noteCut(p, topic)
	}
	if p == v.uplink {
		p.feed.catchUp(&v.pool, news.Fetch)
	}
	v.takeHeard(p, news)
	v.trim()
	return nil
}

// takeAnswer notes what a batch says about the subscription.
func (v *View) takeAnswer(p *peer, batch *wire.Posts, news *wire.PostsNews) {
	w := p.watch
	if batch.Read < w.first {
		return // it was sent under an earlier subscription
	}
	if news.Unknown {
		v.startWatch(p)
		return
	}
	if batch.Read > w.read {
		w.read, w.waitsSince = batch.Read, v.time.Running
	}
	if batch.Current {
		w.current, w.currentAt, w.behindSince = batch.Read, v.time.Running, 0
	} else if w.behindSince == 0 {
		w.behindSince = v.time.Running
	}
	for topic, c := range w.topics {
		c.done = c.done || batch.Read >= c.asked && (batch.CaughtUp && priorityOf(topic) == wardCare || slices.Contains(news.Done, topic))
	}
	if news.Yours != nil && !v.hub {
		v.author.resume(news.Yours)
		v.outside.due = true
	}
}

// noteCut takes a peer's word that some posts of a topic will never come. A hub passes that on.
func (v *View) noteCut(from *peer, topic post.Topic) {
	if from.watch != nil && from.watch.topics[topic] != nil {
		from.watch.topics[topic].cut = true
	}
	if !v.hub || v.pool.isCut(topic) {
		return
	}
	v.pool.thread(topic).cut = true
	for _, p := range v.peers {
		if p != from && (p.feed.all || p.feed.topics[topic]) {
			p.feed.noteCut(topic)
		}
	}
}

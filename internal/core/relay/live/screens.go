package live

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// screens is what the phone's app wants to be shown.
type screens struct {
	order    []post.Topic // the most pressing first
	urgent   int          // so many of them are on the screen now
	atServer []post.Topic // those that a server is asked for
	siteWide []post.Topic // the site-wide ones among those, which a hub is told not to hold back
	topics   map[post.Topic]bool
	phones   []event.PhoneID
	version  int // it rises with each change of the above
	arrived  []*Item
}

// A Subscription is what an app wants to be shown.
type Subscription struct {
	// Urgent is the topics of the chart that is open. They are caught up on before the other Topics.
	Urgent, Topics []post.Topic
	// AtHubs is the topics that are needed only with no server, whose syncs bring them soon enough.
	AtHubs []post.Topic
	// Phones is those of which it will ask whether they have been heard.
	Phones []event.PhoneID
}

// Subscribe replaces the app's subscription.
func (v *View) Subscribe(sub Subscription) {
	s := &v.screens
	old := s.topics
	s.order, s.topics = nil, map[post.Topic]bool{}
	for _, topic := range slices.Concat(sub.Urgent, sub.Topics, sub.AtHubs) {
		if s.topics[topic] || len(s.order) == wire.MaxTopics {
			continue
		}
		s.order, s.topics[topic] = append(s.order, topic), true
		if !old[topic] {
			s.arrived = append(s.arrived, v.pool.of(topic)...)
		}
	}
	s.urgent, s.phones = len(sub.Urgent), sub.Phones[:min(len(sub.Phones), wire.MaxHeard)]
	s.atServer = slices.DeleteFunc(slices.Concat(sub.Urgent, sub.Topics), func(topic post.Topic) bool { return !s.topics[topic] })
	s.siteWide = siteWideAmong(s.atServer)
	s.version++
	v.shown.keepTo(s.topics)
}

func (s *screens) offer(it *Item) {
	if slices.ContainsFunc(it.topics, func(topic post.Topic) bool { return s.topics[topic] }) {
		s.arrived = append(s.arrived, it)
	}
}

// HasArrivals reports whether TakeArrived has anything to give.
func (v *View) HasArrivals() bool { return len(v.screens.arrived) > 0 }

// TakeArrived gives the writes that have come for the app's subscription since the last call, the phone's own included.
// One may be given twice.
func (v *View) TakeArrived() (writes []event.Event) {
	for _, it := range v.screens.arrived {
		e, _ := it.post.Event() // it was checked when it came
		writes = append(writes, e)
	}
	v.screens.arrived = nil
	return writes
}

// InTouch reports whether the phone is exchanging posts with another.
func (v *View) InTouch() bool {
	if v.hub {
		return slices.ContainsFunc(v.peers, func(p *peer) bool { return p.spokeAt != 0 && v.clock-p.spokeAt < renewEvery+answerWithin })
	}
	up := v.uplink
	return up != nil && up.watch.answered() && !up.watch.overdue && v.clock-up.spokeAt < InTouchFor
}

// Covers reports whether the app has been given every post of a topic that its hub has had.
func (v *View) Covers(topic post.Topic) bool {
	cut := v.hub && v.pool.isCut(topic) || v.coverage(topic).cut
	return v.screens.topics[topic] && !cut && !v.CatchingUp(topic)
}

// CatchingUp reports whether the hub has yet to send what it has of a topic, or the app has yet to take that.
func (v *View) CatchingUp(topic post.Topic) bool {
	untaken := slices.ContainsFunc(v.screens.arrived, func(it *Item) bool { return slices.Contains(it.topics, topic) })
	return untaken || !v.hub && !v.coverage(topic).done
}

// Awaits is CatchingUp, for a topic that the app may not have subscribed to.
func (v *View) Awaits(topic post.Topic) bool { return v.screens.topics[topic] && v.CatchingUp(topic) }

// AwaitsPhones reports whether the hub has yet to say when it heard some phones that the app has asked about.
func (v *View) AwaitsPhones() bool {
	if v.hub || !v.InTouch() {
		return false
	}
	w := v.uplink.watch
	return w.current < w.phonesAsked || len(added(w.phones, v.screens.phones)) > 0
}

func (v *View) coverage(topic post.Topic) coverage {
	if v.uplink == nil || v.uplink.watch.topics[topic] == nil || !v.screens.topics[topic] {
		return coverage{}
	}
	return *v.uplink.watch.topics[topic]
}

// A question stands for one call of ask.
type question struct {
	watch uint32        // the number of the next Watch
	at    time.Duration // by View.clock
}

// ask has the hub send at once what it has for this phone. If it does not answer, another is asked.
func (v *View) ask() question {
	v.Renew()
	v.hurryUntil = v.time.Now + 3*answerWithin
	if v.hub {
		v.probeMembers()
	}
	return question{watch: v.watches + 1, at: v.clock}
}

// probeMembers has the few members that spoke last acknowledge a batch. A quiet hub could not otherwise tell that it has left reach.
func (v *View) probeMembers() {
	const probed = 3
	members := slices.DeleteFunc(slices.Clone(v.peers), func(p *peer) bool { return !p.feed.started || p.feed.all || v.lapsed(p) })
	slices.SortStableFunc(members, func(a, b *peer) int { return cmp.Compare(b.spokeAt, a.spokeAt) })
	for _, p := range members[:min(len(members), probed)] {
		p.feed.owesAnswer, p.feed.hurried, p.feed.probed = true, true, true
	}
}

// Renew renews the phone's subscriptions now, which shows whether its hub is still there.
func (v *View) Renew() {
	for _, p := range v.peers {
		if p.watch != nil {
			p.watch.renewAt = 0
		}
	}
}

// answered reports whether a hub has sent all the news that it had when it was asked, and all of the urgent topics.
// A hub that no other answers does so itself, once some phone has shown that it is still in reach.
func (v *View) answered(q question) bool {
	if s := &v.screens; slices.ContainsFunc(s.order[:min(s.urgent, len(s.order))], v.CatchingUp) {
		return false
	}
	asked := false
	for _, p := range v.peers {
		if w := p.watch; w != nil && w.current >= q.watch {
			return true
		} else if w != nil && (w.sent < q.watch || v.time.Running-w.waitsSince <= answerWithin) {
			asked = true
		}
	}
	return v.hub && !asked && !v.awaitsFirstWord() && slices.ContainsFunc(v.peers, func(p *peer) bool { return p.spokeAt >= q.at })
}

// Waiting counts the posts that are queued for other phones.
func (v *View) Waiting() (posts int) {
	for _, p := range v.peers {
		posts += len(p.feed.fresh) + p.feed.countLate()
		for _, b := range p.feed.backlogs {
			posts += len(b.items)
		}
	}
	return posts
}

// Subscribed reports whether an app is waiting to be shown anything.
func (v *View) Subscribed() bool { return len(v.screens.order) > 0 }

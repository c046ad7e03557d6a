package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

const (
	// Wi-Fi charges for each turn on the air, however little it carries. So a hub sends each subscriber a batch only once in
	// a period, which grows with their number. Each period runs from that subscriber's last batch, so their turns are spread out.
	periodPerPeer = 10 * time.Millisecond
	longestPeriod = 1300 * time.Millisecond
	// Another hub's members wait for its period too, so hubs pass posts to each other sooner.
	hubPeriod = 150 * time.Millisecond

	// A batch has about so many bytes of news, and so many of a backlog, before it is packed.
	freshBytes   = 32 << 10
	backlogBytes = 12 << 10
	// Copying must not be starved. So a hub spends only so many bytes a second, which is about a third of a 20 Mbit/s
	// channel. A turn on the air counts as turnBytes.
	airRate   = 250 << 10
	turnBytes = 450
	// News may run further ahead of that rate than a backlog, which so gets only what is left.
	backlogBurst = 200 * time.Millisecond
	newsBurst    = 2 * time.Second
	// Links that only delay look like a full channel. So while copies are held up, records of care still get this rate.
	trickleRate  = airRate / 10
	trickleBurst = 4 * time.Second
	// If they need more, the site is busy enough for the channel to be truly full, and they get nothing for this long.
	trickleRest = time.Minute
	// Even the answer to a Watch then has no posts, so that the channel's queues can drain. If copies are still held up after
	// this long, posts are not the cause.
	drainFor = 20 * time.Second
)

// sendBatches sends each peer what is due. A peer that has been given some of a backlog goes to the back of the line.
func (v *View) sendBatches() {
	if !v.congested {
		v.clearAt = v.clock
	}
	var served []*peer
	for _, p := range v.peers {
		askNext := p.owesNext && v.active() && v.maySpend(backlogBurst)
		if askNext {
			p.owesNext = false
			v.charge(backlogBytes / 2) // about what it will send
			v.cfg.Send(p.Link, &wire.NextPosts{})
		}
		if v.serve(p) || askNext {
			served = append(served, p)
		}
	}
	if len(served) > 0 {
		v.peers = append(slices.DeleteFunc(v.peers, func(p *peer) bool { return slices.Contains(served, p) }), served...)
	}
}

// serve reports whether it sent some of a backlog.
func (v *View) serve(p *peer) bool {
	f := &p.feed
	if v.lapsed(p) {
		if f.owesAnswer {
			v.sendBatch(p, false)
		}
		return false
	}
	if !f.owesAnswer && !f.owesHeard && !f.waiting() {
		return false
	}
	if f.slotAt == 0 {
		f.slotAt = v.nextSlot(p)
	}
	due := v.time.Now >= f.slotAt
	withBacklog := f.hasBacklog() && (f.urgent && v.maySpend(newsBurst) || !f.awaitsNext && v.maySpend(backlogBurst))
	hasNews := len(f.fresh)+len(f.cut) > 0 || f.owesHeard && v.current(p)
	send := f.owesAnswer || due && hasNews && v.maySpend(newsBurst) || withBacklog && (due || f.pulled)
	if send || due && v.trickle(f.fresh) {
		v.sendBatch(p, withBacklog)
	}
	return send && withBacklog
}

// trickle reports whether a congested hub may send some news now, and counts it as sent if so.
func (v *View) trickle(news []*Item) bool {
	ofCare := func(it *Item) bool { return !post.AllRoutine(it.topics) }
	if !v.congested || v.givingWay || v.trickled > v.clock+trickleBurst || !slices.ContainsFunc(news, ofCare) {
		return false
	}
	bytes := turnBytes
	for _, it := range news {
		bytes += len(it.post)
	}
	v.trickled = max(v.trickled, v.clock) + time.Duration(min(bytes, freshBytes))*time.Second/trickleRate
	if v.trickled > v.clock+trickleBurst {
		v.trickled += trickleRest
	}
	return true
}

// ShareTurn says that something else is about to be sent on a link. A batch that has waited for half its period goes with
// that, and so needs no turn of its own.
func (v *View) ShareTurn(l Link) {
	for _, p := range v.peers {
		if f := &p.feed; p.Link == l && len(f.fresh) > 0 && f.slotAt-v.time.Now < longestPeriod/2 {
			f.slotAt = v.time.Now
		}
	}
}

// nextSlot is when a peer's next turn comes. An author's own posts wait for none.
func (v *View) nextSlot(p *peer) time.Duration {
	if !v.hub {
		return v.time.Now
	}
	period := min(time.Duration(len(v.peers))*periodPerPeer, longestPeriod)
	if p.feed.all {
		period = min(period, hubPeriod)
	}
	if period < hubPeriod { // with so few peers, turns are not worth saving
		return v.time.Now
	}
	return v.time.Now + period - (v.time.Now-p.feed.sentAt)%period
}

func (v *View) skipping() bool { return v.Shortcuts.Skipping != nil && v.Shortcuts.Skipping() }

// maySpend reports whether the air can be spared. Only hubs keep count, as every batch goes to one or comes from one.
func (v *View) maySpend(burst time.Duration) bool {
	return !v.hub || !v.congested && !v.givingWay && v.paid <= v.clock+burst
}

func (v *View) charge(bytes int) {
	if !v.skipping() {
		v.paid = max(v.paid, v.clock)
	}
	if v.hub {
		v.paid += time.Duration(bytes+turnBytes) * time.Second / time.Duration(v.rate())
	}
}

// rate is this hub's part of airRate. Hubs share one channel, so each goes by its share of the phones that are in touch.
func (v *View) rate() int {
	mine, all := 1, 1
	for _, p := range v.peers {
		if p.feed.started {
			mine++
		}
	}
	for _, h := range v.heard {
		if v.clock-h.at < InTouchFor {
			all++
		}
	}
	return min(max(airRate*mine/all, airRate/5), airRate)
}

// current reports whether word of who has been heard would overtake no post. A subscriber allows for the topics that it is
// still catching up on. A hub answers for every topic, so it must have them all first.
func (v *View) current(p *peer) bool {
	f := &p.feed
	return len(f.fresh)+len(f.late)+len(f.cut) == 0 && (!f.all || len(f.backlogs) == 0)
}

func (v *View) sendBatch(p *peer, withBacklog bool) {
	f := &p.feed
	news := &wire.PostsNews{Fetch: f.fetch, Unknown: !f.started && f.read != 0}
	posts := v.takeFresh(p)
	f.fetch = nil
	batch := &wire.Posts{Clock: v.clock.Milliseconds(), Read: f.read, Fresh: len(posts)}
	if withBacklog {
		posts = f.takeBacklog(posts)
	}
	news.Done = f.takeDone(&v.pool)
	batch.CaughtUp = len(f.backlogs) == 0 && len(f.cut) <= wire.MaxTopics
	news.Cut = f.takeCut()
	batch.Signatures, batch.Packed = p.out.posts.Pack(posts)
	if withBacklog {
		batch.More = f.hasBacklog()
		f.awaitsNext, f.pulled, f.urgent = batch.More, false, false
	}
	v.charge(len(batch.Signatures) + len(batch.Packed))
	if f.owesYours {
		news.Yours = new(v.reportOn(p.Phone))
	}
	if batch.Current = v.current(p); batch.Current && f.owesHeard {
		news.Unposted, news.Outside, news.Visitors = v.Unposted(), v.outsideFor(p), v.listsFor(p)
		news.Heard, news.Echo, f.owesHeard = v.heardFor(p), (v.clock + p.offset).Milliseconds(), false
	}
	if len(news.Done)+len(news.Cut)+len(news.Fetch)+len(news.Heard)+len(news.Outside)+len(news.Visitors) > 0 || news.Yours != nil || news.Unposted.Seq != 0 || news.Unknown {
		batch.News = p.out.packNews(*news)
	}
	f.owesAnswer, f.owesYours, f.slotAt, f.sentAt = false, false, 0, v.time.Now
	v.cfg.Send(p.Link, batch)
}

// takeFresh gives a batch's worth of a peer's news. The rest counts as late.
func (v *View) takeFresh(p *peer) []post.Post {
	draining := v.congested && v.trickled > v.clock+trickleBurst && v.clock-v.clearAt < drainFor
	if v.hub && draining && !slices.ContainsFunc(v.calls, func(c call) bool { return c.from == p }) {
		return nil
	}
	f := &p.feed
	posts, overflow, _ := takePosts(nil, f.fresh, freshBytes)
	f.fresh, f.late = nil, append(f.late, overflow...)
	return posts
}

// takePosts adds items to a batch while it has room. It returns the items and the room that are left.
func takePosts(posts []post.Post, items []*Item, room int) ([]post.Post, []*Item, int) {
	for ; len(items) > 0 && room > 0; items = items[1:] {
		posts = append(posts, items[0].post)
		room -= len(items[0].post)
		items[0] = nil
	}
	return posts, items, room
}

// takeBacklog adds one batch's worth of the late posts and the backlogs. Late posts go first unless staff are waiting for a chart.
func (f *feed) takeBacklog(posts []post.Post) []post.Post {
	room := backlogBytes
	if !f.urgent {
		posts, f.late, room = takePosts(posts, f.late, room)
	}
	for i := 0; i < len(f.backlogs) && room > 0; i++ {
		posts, f.backlogs[i].items, room = takePosts(posts, f.backlogs[i].items, room)
	}
	posts, f.late, _ = takePosts(posts, f.late, room)
	return posts
}

// takeDone removes the backlogs that have all been sent, and returns their topics.
func (f *feed) takeDone(p *pool) (done []post.Topic) {
	f.backlogs = slices.DeleteFunc(f.backlogs, func(b backlog) bool {
		if len(b.items) > 0 || max(len(done), len(f.cut)) >= wire.MaxTopics {
			return false
		}
		if p.isCut(b.topic) {
			f.noteCut(b.topic)
		}
		if !b.quiet {
			done = append(done, b.topic)
		}
		return true
	})
	return done
}

func (f *feed) takeCut() []post.Topic {
	cut := slices.Sorted(maps.Keys(f.cut))
	cut = cut[:min(len(cut), wire.MaxTopics)]
	for _, topic := range cut {
		delete(f.cut, topic)
	}
	return cut
}

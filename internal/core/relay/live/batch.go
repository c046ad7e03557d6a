package live

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
)

const (
	// Wi-Fi charges for each turn on the air, however little it carries. So a relay sends each subscriber a batch only once in
	// a period, which grows with their number.
	periodPerPeer = 10 * time.Millisecond
	// LongestTurn is the longest period.
	LongestTurn = 1300 * time.Millisecond
	// Another hub's members wait for its period too, so hubs pass posts to each other sooner.
	hubPeriod = 150 * time.Millisecond

	// A batch has about so many bytes of news, and so many of a backlog, before it is packed.
	freshBytes   = 32 << 10
	backlogBytes = 12 << 10
	// Copies wait behind a batch on the same link. So while air is short, it may have only so many of each. So does the first of a
	// member's backlog, for which no window has made room.
	smallBatchBytes = 3 << 10
	// But a member whose turns come late is sent a minute's worth of a busy ward's care. With less than has come since its last
	// turn, the oldest would wait for good.
	lateTurnBytes = 64 << 10
)

// sendBatches sends each peer what is due. One that has been served goes to the back of the line.
func (v *View) sendBatches() {
	v.measureWindow()
	v.measureDelay()
	var served []*peer
	for _, p := range v.peers {
		v.acknowledge(p)
		if v.callsDue(p) {
			v.sendCalls(p)
			p.feed.goNow(v.time.Now)
		}
		if p.served = v.serve(p); p.served {
			served = append(served, p)
		}
	}
	if len(served) > 0 {
		v.peers = append(slices.DeleteFunc(v.peers, func(p *peer) bool { return p.served }), served...)
	}
}

// serve reports whether it sent a batch for which the window had room.
func (v *View) serve(p *peer) bool {
	f := &p.feed
	if !f.owesAnswer && !f.owesWord() && !f.waiting() || v.lapsed(p) && !f.owesAnswer {
		f.heldSince = 0
		return false
	}
	if f.slotAt == 0 { // its period runs while it waits for the window
		f.slotAt = v.nextSlot(p)
	}
	if v.waitsForWindow(p) {
		return false
	}
	due := v.time.Now >= f.slotAt
	withNews := v.hasRoomForNews(p)
	withBacklog := f.hasBacklogTo(v.lowestSent()) && !f.flight.awaited && (f.urgent && withNews || v.hasRoomForBacklog())
	hasNews := len(f.fresh)+len(f.cut) > 0 || f.owesWord() && v.current(p) || f.owesAnswer
	answers := f.owesAnswer && (f.hurried || !v.hub || v.quiet() || !withNews)
	if !answers && (!due || !hasNews || !withNews) && (!withBacklog || !due && (!f.pulled || !f.hasItems() && !v.quiet())) {
		return false
	}
	var posts []post.Post
	if withNews || withBacklog || v.calls.relayed.Has(p) { // a form is waiting for the last
		posts = f.takeFresh(v.batchRoom(freshBytes), v.lowestSent())
	}
	if v.callsMayJoin(p) {
		v.sendCalls(p)
	}
	v.sendTableWithAnswer(p)
	v.sendBatch(p, posts, v.backlogRoom(p, withBacklog, due && withNews))
	return withNews || withBacklog
}

// backlogRoom is how many bytes of a peer's backlog its batch may have. News can keep the window over half full for as
// long as the site is busy. So some of a backlog also goes with each turn's news.
func (v *View) backlogRoom(p *peer, itsTurn, withNews bool) int {
	f := &p.feed
	switch {
	case (itsTurn || withNews) && v.delay >= formsFailAfter && !v.jammed() && f.hasBacklogTo(wardCare):
		return lateTurnBytes
	case itsTurn && (v.hub || f.pulled):
		return v.batchRoom(backlogBytes)
	case itsTurn, withNews && v.hub && f.hasBacklogTo(v.lowestSent()):
		return smallBatchBytes
	}
	return 0
}

// ShareTurn says that something else is about to be sent on a link. A batch that has waited for half its period goes with
// that, and so needs no turn of its own.
func (v *View) ShareTurn(l Link) {
	for _, p := range v.peers {
		if p.Link == l && v.time.Now-p.feed.sentAt > LongestTurn/2 {
			p.feed.goNow(v.time.Now)
		}
	}
}

// goNow makes any news or answer due.
func (f *feed) goNow(now time.Duration) {
	if len(f.fresh) > 0 || f.owesAnswer {
		f.slotAt = now
	}
}

// nextSlot is when a peer's next turn comes. An author's own posts wait for none.
func (v *View) nextSlot(p *peer) time.Duration {
	if !v.hub {
		return v.time.Now
	}
	period := min(time.Duration(len(v.peers))*periodPerPeer, LongestTurn)
	if p.feed.all {
		period = min(period, hubPeriod)
	}
	if period < hubPeriod { // with so few peers, turns are not worth saving
		return v.time.Now
	}
	return v.dueAfter(p.feed.sentAt, period)
}

// dueAfter is when something that has just come should go to a peer, which was last sent its like at some time. On a busy
// relay it waits for a whole period. Nothing waits longer than if turns were regular, and there are a tenth fewer.
func (v *View) dueAfter(sentAt, period time.Duration) time.Duration {
	if v.quiet() {
		return max(v.time.Now, sentAt+period)
	}
	return v.time.Now + period
}

func (v *View) skipping() bool { return v.Shortcuts.Skipping != nil && v.Shortcuts.Skipping() }

// current reports whether word of who has been heard would overtake no post. A subscriber allows for the topics that it is
// still catching up on. A hub answers for every topic, so it must have them all first.
func (v *View) current(p *peer) bool {
	f := &p.feed
	return len(f.fresh)+f.countLate()+len(f.cut) == 0 && (!f.all || len(f.backlogs) == 0)
}

// sendBatch sends some new posts, and whatever else the peer is owed.
func (v *View) sendBatch(p *peer, posts []post.Post, backlogRoom int) {
	f, withBacklog := &p.feed, backlogRoom > 0
	news := &wire.PostsNews{Fetch: f.fetch, Unknown: !f.started && f.read != 0}
	f.fetch = nil
	batch := &wire.Posts{Clock: v.clock.Milliseconds(), Read: f.read, Fresh: len(posts), Bridged: v.bridged(), Apart: v.apartFor(p)}
	if withBacklog {
		posts = f.takeBacklog(posts, backlogRoom, v.lowestSent())
	}
	news.Done = f.takeDone(&v.pool)
	batch.CaughtUp = !slices.ContainsFunc(f.backlogs, func(b backlog) bool { return b.priority == wardCare }) && len(f.cut) <= wire.MaxTopics
	news.Cut = f.takeCut()
	if !v.onServer {
		p.out.posts.Short = !v.hub // a member posts little, and its hub has hundreds like it
	}
	batch.Signatures, batch.Packed = p.out.posts.Pack(posts)
	if v.onServer && !f.all { // a phone takes its server's word, and passes none of these on
		batch.Signatures = nil
	}
	if withBacklog {
		f.pulled, f.urgent = false, false
	}
	if f.owesYours {
		news.Yours, news.Searched = new(v.reportOn(p.Phone)), v.outside.searched
	}
	if batch.Current = v.current(p); batch.Current && f.owesWord() {
		news.Unposted = v.Unposted()
		v.addOutside(p, news)
		news.Heard, news.Echo = v.heardFor(p), (v.clock + p.offset).Milliseconds()
		f.owesHeard, f.owesOutside, f.owesHeardOf = false, false, nil
	}
	if len(news.Done)+len(news.Cut)+len(news.Fetch)+len(news.Heard)+len(news.Outside)+len(news.Searched) > 0 || news.Yours != nil || news.Unposted.Seq != 0 || news.Unknown {
		batch.News = p.out.packNews(*news)
	}
	if f.owesYours && len(f.topics) == 0 {
		v.count(f, topicsBytes)
	}
	if len(posts) > 0 || v.hub && (v.shortOfAir || f.owesYours) {
		batch.Ack = v.charge(f, len(batch.Signatures)+len(batch.Packed)+len(batch.News), p.calls.sentAt == v.time.Now, withBacklog && f.hasBacklogTo(v.lowestSent()))
	}
	batch.Ack = batch.Ack || f.probed && !f.flight.awaited
	f.owesAnswer, f.owesYours, f.hurried, f.probed = false, false, false, false
	if len(f.fresh) == 0 { // posts that the window has held back stay due
		f.slotAt, f.sentAt = 0, v.time.Now
	}
	v.cfg.Send(p.Link, batch)
}

func (v *View) batchRoom(usual int) int {
	if v.shortOfAir && !v.hub {
		return smallBatchBytes
	}
	return min(usual, max(smallBatchBytes, v.windowSize()/5))
}

// takeFresh gives a batch's worth of a peer's news, down to some priority. The rest counts as late.
func (f *feed) takeFresh(room int, lowest priority) (posts []post.Post) {
	for _, it := range f.fresh {
		if room > 0 && f.priorityOfPost(it) <= lowest {
			posts, room = append(posts, it.post), room-len(it.post)
		} else {
			f.queue(it, false)
		}
	}
	f.fresh = nil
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

// takeBacklog adds one batch's worth of the late posts and the backlogs, down to some priority. Late posts go first unless
// staff are waiting for a chart.
func (f *feed) takeBacklog(posts []post.Post, room int, lowest priority) []post.Post {
	takeLate := func(p priority) { posts, f.late[p], room = takePosts(posts, f.late[p], room) }
	takeBacklogs := func(p priority) {
		for i := 0; i < len(f.backlogs) && room > 0; i++ {
			if b := &f.backlogs[i]; b.priority == p {
				posts, b.items, room = takePosts(posts, b.items, room)
			}
		}
	}
	for p := range lowest + 1 {
		if f.urgent {
			takeBacklogs(p)
		}
		takeLate(p)
		takeBacklogs(p)
	}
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

package live

import (
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A crowd is a hub whose members all subscribe to one chart, over a channel that carries so many bytes a second, in order.
type crowd struct {
	*bench
	t       *testing.T
	members []Route
	rate    int
	queue   []queued
	credit  int
	got     map[Link]int // posts
	turns   map[Link]int // rounds in which a member was sent anything
	calls   map[Link]int
	posted  int
}

type queued struct {
	to    Link
	bytes int
	*wire.Posts
}

func newCrowd(t *testing.T, members int) *crowd {
	c := &crowd{bench: newBench(t), t: t, rate: 2 << 20, got: map[Link]int{}, turns: map[Link]int{}, calls: map[Link]int{}}
	c.Closed(reader.Link)
	sentAt := map[Link]time.Duration{}
	c.cfg.Send = func(to Link, m wire.Message) {
		if sentAt[to] != c.time.Now {
			sentAt[to] = c.time.Now
			c.turns[to]++
		}
		switch m := m.(type) {
		case *wire.Posts:
			c.queue = append(c.queue, queued{to, turnBytes + len(m.Signatures) + len(m.Packed), m})
		case *wire.Calls:
			c.calls[to] += len(m.Calls)
		}
	}
	for n := range members {
		c.members = append(c.members, Route{Link: Link(10 + n), Phone: event.PhoneID(10 + n)})
		c.receive(c.members[n], &wire.Watch{Number: 1, Start: true, Serverless: true, Add: []wire.Digest{{Topic: chartTopic("0")}}})
	}
	c.run(time.Second, false)
	clear(c.turns)
	return c
}

func (c *crowd) receive(from Route, m wire.Message) {
	if err := c.Receive(from, m); err != nil {
		c.t.Fatal(err)
	}
}

// run has ten doses written a second, if any, and gives the most bytes that were in the channel's queue.
func (c *crowd) run(d time.Duration, writing bool) (most int) {
	const step = 20 * time.Millisecond
	for n := range int(d / step) {
		if writing && n%5 == 0 {
			dose := &event.Event{
				ID: event.ID{Phone: 1, Boot: 1, Counter: uint32(c.posted + 1)}, Kind: "dose",
				Entities: []event.Entity{{Type: "patient", Key: "0"}}, Body: []byte("{}"),
			}
			if c.posted++; c.deliver(writer, wire.PostsNews{}, post.Sign(trust.Key{}, memberKey, dose)) != nil {
				c.t.Fatal("a dose is refused")
			}
		}
		c.pass(step)
		waiting := 0
		for _, q := range c.queue {
			waiting += q.bytes
		}
		most = max(most, waiting)
		c.carry(c.rate / int(time.Second/step))
	}
	return most
}

func (c *crowd) carry(bytes int) {
	for c.credit += bytes; len(c.queue) > 0 && c.queue[0].bytes <= c.credit; c.queue = c.queue[1:] {
		q := c.queue[0]
		c.credit -= q.bytes
		if c.got[q.to] += len(q.Signatures) / len(trust.Signature{}); q.Ack {
			c.receive(Route{Link: q.to, Phone: event.PhoneID(q.to)}, &wire.NextPosts{})
		}
	}
	if len(c.queue) == 0 {
		c.credit = 0
	}
}

func (c *crowd) expectAllShown(when string) {
	for _, m := range c.members {
		if c.got[m.Link] != c.posted {
			c.t.Fatalf("%s, a member has %d posts of %d", when, c.got[m.Link], c.posted)
		}
	}
}

func TestAJamHoldsPostsAtTheHubAndTheyFollowAtOnce(t *testing.T) {
	for name, jam := range map[string]struct {
		congested bool
		queued    int
	}{
		"a slow channel":           {queued: windowBytes + 2*ackPeerEvery},
		"first copies are held up": {congested: true, queued: 2 * ackPeerEvery},
	} {
		c := newCrowd(t, 180)
		c.run(3*time.Second, true)
		c.rate, c.situation.Congested = 50<<10, jam.congested
		if most := c.run(10*time.Second, true); most > jam.queued {
			t.Errorf("%s: %d bytes were queued on the air", name, most)
		}
		for _, m := range c.members[:20] {
			if c.got[m.Link] == 0 {
				t.Fatalf("%s: a member was shown nothing", name)
			}
		}
		c.rate, c.situation.Congested = 2<<20, false
		c.run(3*time.Second, false)
		c.expectAllShown("3 s after " + name)
	}
}

func TestInAJamABusyHubLeavesTheAirToFirstCopies(t *testing.T) {
	c := newCrowd(t, 180)
	c.run(3*time.Second, true)
	c.rate, c.situation.Congested, c.situation.Busy = 10<<10, true, true
	c.run(10*time.Second, true)
	if most := c.run(3*time.Second, true); most > ackPeerEvery {
		t.Errorf("%d bytes were queued on the air", most)
	}
	c.rate, c.situation.Congested = 2<<20, false
	c.run(4*time.Second, false)
	c.expectAllShown("4 s after the jam")
}

func TestAMembersPeriodRunsWhileItWaitsForTheWindow(t *testing.T) {
	c := newCrowd(t, 180)
	c.run(5*time.Second, true)
	c.run(2*LongestTurn, false)
	c.window.quietAt = c.time.Now + time.Minute
	c.peer(c.members[1]).pull = flight{awaited: true, askedAt: c.time.Running + time.Minute, bytes: windowBytes}
	c.run(2*LongestTurn, true)
	c.peer(c.members[1]).pull = flight{}
	c.run(LongestTurn/2, false)
	if got := c.got[c.members[0].Link]; got != c.posted {
		t.Errorf("once the window has room, a member has %d posts of %d", got, c.posted)
	}
}

func TestMembersThatHaveLeftReachDoNotCloseTheWindow(t *testing.T) {
	c := newCrowd(t, 180)
	send := c.cfg.Send
	c.cfg.Send = func(to Link, m wire.Message) {
		if to < c.members[0].Link+120 {
			send(to, m)
		}
	}
	c.members = c.members[:120]
	c.run(12*time.Second, true)
	c.run(3*time.Second, false)
	c.expectAllShown("with a third gone")
}

func TestCallsForManyDosesShareATurn(t *testing.T) {
	c := newCrowd(t, 180)
	called := c.members[0]
	ask := func(nonce int) {
		c.receive(writer, &wire.Confirm{Nonce: uint64(nonce), Phones: []event.PhoneID{called.Phone}})
	}
	ask(0)
	if c.pass(time.Millisecond); c.calls[called.Link] != 1 {
		t.Fatal("the first call waits")
	}
	const doses = 50
	for n := range doses {
		ask(1 + n)
		c.run(100*time.Millisecond, true)
	}
	if c.run(longestCallPeriod, false); c.calls[called.Link] != 1+doses || c.turns[called.Link] > 12 {
		t.Errorf("%d calls and their posts took %d turns", c.calls[called.Link], c.turns[called.Link])
	}
}

func TestABusyRelaysPeriodRunsFromTheFirstPostThatWaits(t *testing.T) {
	c := newCrowd(t, 180)
	c.run(5*time.Second, true)
	clear(c.turns)
	const gap, posts = 400 * time.Millisecond, 30
	for range posts {
		c.run(gap/4, true)
		c.run(gap*3/4, false)
	}
	c.run(LongestTurn, false)
	c.expectAllShown("a period after the last post")
	if turns := c.turns[c.members[0].Link]; turns > 1+posts/4 { // four come within a period of the first
		t.Errorf("%d posts took %d turns", posts, turns)
	}
}

func TestABacklogComesThoughNewsKeepsTheWindowOverHalfFull(t *testing.T) {
	c := newCrowd(t, 180)
	c.run(5*time.Second, true)
	late := Route{Link: 999, Phone: 999}
	c.receive(late, &wire.Watch{Number: 1, Start: true, Serverless: true, Add: []wire.Digest{{Topic: chartTopic("0")}}})
	for range 50 {
		c.peer(c.members[0]).pull = flight{awaited: true, askedAt: c.time.Running + time.Second, bytes: windowBytes / 2}
		c.run(100*time.Millisecond, true)
	}
	if lacks := c.posted - c.got[late.Link]; lacks > 20 {
		t.Errorf("an app that opened late lacks %d of %d posts", lacks, c.posted)
	}
}

func TestSkippedTimeLeavesTheWindowOpen(t *testing.T) {
	c := newCrowd(t, 180)
	c.situation.Congested, c.Shortcuts.Skipping = true, func() bool { return true }
	if c.run(2*time.Second, true); c.windowSize() < windowBytes {
		t.Errorf("the window is %d", c.windowSize())
	}
}

package live

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

var (
	bloodTopic  = post.NewTopic(post.Site, "blood")
	notesTopic  = post.NewTopic(post.Routine, "notes")
	topicOfKind = map[string]post.Topic{"dose": chartTopic("0"), "blood": bloodTopic, "note": notesTopic}
)

// A narrowCrowd has doses, blood and notes to show, on a channel with room for little more than the doses.
// It records what one member is sent.
type narrowCrowd struct {
	*crowd
	watched Route
	watches uint32
	written map[string]int // by kind
	shown   map[string]int // likewise
	last    *wire.Posts
	done    []post.Topic
}

func newNarrowCrowd(t *testing.T) *narrowCrowd {
	c := &narrowCrowd{crowd: newCrowd(t, 180), watches: 1, written: map[string]int{}, shown: map[string]int{}}
	c.watched = c.members[0]
	c.Topics = func(e *event.Event) []post.Topic { return []post.Topic{topicOfKind[e.Kind]} }
	for _, m := range c.members {
		c.receive(m, &wire.Watch{Number: 1, Start: true, Serverless: true, AddBlank: post.Topics{chartTopic("0"), bloodTopic}})
	}
	c.run(time.Second, false)
	c.peer(c.watched).out = streams{} // so that it can be read from here on
	send, in := c.cfg.Send, streams{}
	c.cfg.Send = func(to Link, m wire.Message) {
		if batch, ok := m.(*wire.Posts); ok && to == c.watched.Link {
			c.read(&in, batch)
		}
		send(to, m)
	}
	c.rate = 45 << 10
	return c
}

func (c *narrowCrowd) read(in *streams, batch *wire.Posts) {
	posts, errPosts := in.posts.Unpack(batch.Signatures, batch.Packed)
	news, errNews := in.unpackNews(batch.News)
	if errPosts != nil || errNews != nil {
		c.t.Fatal(errPosts, errNews)
	}
	for _, p := range posts {
		e, _ := p.Event()
		c.shown[e.Kind]++
	}
	c.last, c.done = batch, append(c.done, news.Done...)
}

// work has three of each kind written a second, for so many seconds. First copies are held up all the while.
func (c *narrowCrowd) work(seconds int) {
	c.situation.Congested = true
	for range seconds {
		for _, kind := range slices.Repeat([]string{"dose", "blood", "note"}, 3) {
			c.post(kind, []byte("{}"))
		}
		c.run(time.Second, false)
		for _, m := range c.members {
			c.peer(m).feed.askedAt = c.time.Running // they renew their subscriptions
		}
	}
}

func (c *narrowCrowd) post(kind string, body []byte) {
	c.posted, c.written[kind] = c.posted+1, c.written[kind]+1
	e := &event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: uint32(c.posted)}, Kind: kind, Body: body, Entities: []event.Entity{{Type: "patient", Key: "0"}}}
	if err := c.deliver(writer, wire.PostsNews{}, post.Sign(trust.Key{}, memberKey, e)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *narrowCrowd) watch(w *wire.Watch) {
	c.watches++
	w.Number, w.Serverless = c.watches, true
	c.receive(c.watched, w)
}

func (c *narrowCrowd) String() string {
	return fmt.Sprintf("of %v it has been sent %v", c.written, c.shown)
}

func TestWhatIsHeldBackForAWardsCareIsNotSaidToHaveCome(t *testing.T) {
	c := newNarrowCrowd(t)
	c.work(20)
	c.done = nil
	c.watch(&wire.Watch{Ask: true, AddBlank: post.Topics{notesTopic}})
	blood := c.shown["blood"]
	c.work(40)
	if c.shown["dose"] <= blood || c.shown["blood"] > blood || c.shown["note"] > 0 {
		t.Fatalf("blood and notes should have given way, but %v", c)
	}
	if c.last.Current || slices.Contains(c.done, notesTopic) {
		t.Errorf("it is told that no post waits: %v; and that these topics are done: %v", c.last.Current, c.done)
	}
	c.rate, c.situation.Congested = 2<<20, false
	c.run(10*time.Second, false)
	if c.shown["dose"] != c.written["dose"] || c.shown["blood"] != c.written["blood"] || c.shown["note"] < notesTopic.Limit() {
		t.Errorf("once there is air again, %v", c)
	}
	if !c.last.Current || !slices.Contains(c.done, notesTopic) {
		t.Errorf("it is then told that no post waits: %v; and that these topics are done: %v", c.last.Current, c.done)
	}
}

func TestAMemberWhoseTurnsAreLateIsSentAllTheCareThatHasWaited(t *testing.T) {
	c := newNarrowCrowd(t)
	c.work(5)
	for n := range 8 { // together they are several times a usual batch
		c.post("dose", fmt.Appendf(nil, `{"note":"%4000d"}`, n))
	}
	written := c.written["dose"]
	for before := c.last; c.last == before; {
		c.work(1)
	}
	if c.shown["dose"] < written {
		t.Errorf("after its turn, %v", c)
	}
}

func TestBloodIsNotHeldBackFromAMemberThatHasAUnitOpen(t *testing.T) {
	c := newNarrowCrowd(t)
	c.work(20)
	c.watch(&wire.Watch{OnScreen: []post.Topic{bloodTopic}})
	if c.work(40); c.shown["blood"] < c.shown["dose"]-3 || c.shown["blood"] < 60 {
		t.Error(c)
	}
}

func TestAMemberTellsItsHubOfAnOpenUnitAndWaitsForEachTopicThatMayBeHeldBack(t *testing.T) {
	b, hub := newBench(t), Route{Link: 3, Phone: 3, Dialled: true}
	b.Closed(reader.Link)
	b.Closed(writer.Link)
	b.Clear()
	var last *wire.Watch
	b.cfg.Send = func(_ Link, m wire.Message) {
		if w, ok := m.(*wire.Watch); ok {
			last = w
		}
	}
	b.situation.Routes = []Route{hub}
	sub := Subscription{Urgent: []post.Topic{notesTopic}, Topics: []post.Topic{chartTopic("0")}, AtHubs: []post.Topic{bloodTopic}}
	b.Subscribe(sub)
	b.pass(time.Second)
	if err := b.Receive(hub, &wire.Posts{Read: last.Number, CaughtUp: true}); err != nil {
		t.Fatal(err)
	}
	if !b.Covers(chartTopic("0")) || b.Covers(notesTopic) || b.Covers(bloodTopic) || len(last.OnScreen) > 0 {
		t.Errorf("it has the care: %v; the notes: %v; the blood: %v; and has said that %v is open",
			b.Covers(chartTopic("0")), b.Covers(notesTopic), b.Covers(bloodTopic), last.OnScreen)
	}
	sub.Urgent = []post.Topic{bloodTopic}
	b.Subscribe(sub)
	if b.pass(time.Millisecond); !slices.Equal(last.OnScreen, sub.Urgent) {
		t.Errorf("it says that %v is open", last.OnScreen)
	}
	requests := post.NewTopic(post.Site, "requests")
	sub.Urgent, sub.Topics = nil, append(sub.Topics, requests)
	b.Subscribe(sub)
	if b.pass(time.Millisecond); !slices.Equal(last.OnScreen, []post.Topic{requests}) {
		t.Errorf("with a worklist, it says that %v is open", last.OnScreen)
	}
	for _, current := range []bool{true, false, true} {
		for range 5 {
			if err := b.Receive(hub, &wire.Posts{Read: last.Number, Current: current}); err != nil {
				t.Fatal(err)
			}
			b.pass(time.Second)
		}
		if b.Behind() == current {
			t.Errorf("its hub has sent it all: %v; it is behind: %v", current, b.Behind())
		}
	}
	b.Renew()
	b.pass(time.Millisecond)
	if b.pass(behindAfter + time.Second); !b.Behind() {
		t.Error("it is not behind, though its Watch is unanswered")
	}
}

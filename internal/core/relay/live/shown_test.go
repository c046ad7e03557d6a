package live

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// counting has a bench count the posts that it sends on a link.
func (b *bench) counting(l Link) *int {
	posts := 0
	b.cfg.Send = func(to Link, m wire.Message) {
		if batch, ok := m.(*wire.Posts); ok && to == l {
			posts += len(batch.Signatures) / len(trust.Signature{})
		}
	}
	return &posts
}

func TestAHubSparesAPhoneWhatItsServerShowedItUntilItDropsTheChart(t *testing.T) {
	b, late := newBench(t), Route{Link: 3, Phone: 3}
	sent, chart := b.counting(late.Link), post.Topics{chartTopic("0")}
	before, after, unseen := signed(memberKey, 0, 0), signed(memberKey, 1, 0), signed(memberKey, 2, 0)
	watch := func(w *wire.Watch) {
		if w.Number, w.Serverless = 1, true; b.Receive(late, w) != nil {
			t.Fatal("a Watch is refused")
		}
	}
	settle := func() {
		for range 4 {
			b.pass(100 * time.Millisecond)
			_ = b.Receive(late, &wire.NextPosts{})
		}
	}
	_ = b.deliver(writer, wire.PostsNews{}, before)
	watch(&wire.Watch{Start: true, AddBlank: chart, Shown: []uint64{before.Mark(), after.Mark()}})
	_ = b.deliver(writer, wire.PostsNews{}, after, unseen)
	if settle(); *sent != 1 {
		t.Errorf("it was sent %d posts, and lacked one", *sent)
	}
	watch(&wire.Watch{Drop: chart})
	watch(&wire.Watch{AddBlank: chart})
	if settle(); *sent != 1+3 {
		t.Errorf("it was sent %d posts in all", *sent)
	}
}

func TestAPhoneNamesOnlyTheShownPostsOfChartsThatItStillFollows(t *testing.T) {
	b := newBench(t)
	b.Subscribe(Subscription{Topics: []post.Topic{chartTopic("0"), chartTopic("1")}})
	b.StepServer(WithServer{Send: func(wire.Message) {}, Shown: true})
	kept := signed(memberKey, 0, 0)
	_, packed := new(post.Stream).Pack([]post.Post{kept, signed(memberKey, 1, 1), signed(memberKey, 2, 2)})
	if err := b.FromServer(&wire.Posts{Packed: packed}); err != nil {
		t.Fatal(err)
	}
	if b.Subscribe(Subscription{Topics: []post.Topic{chartTopic("0")}}); !slices.Equal(b.shown.marks(), []uint64{kept.Mark()}) {
		t.Errorf("it names %v", b.shown.marks())
	}
}

func TestAServerSendsOnlyAsFarBackAsAPhoneLacks(t *testing.T) {
	b := newBench(t)
	sent := b.counting(reader.Link)
	s := NewServer(b.cfg, b.Topics, func(*event.Event, event.PhoneID) bool { return true })
	stream := post.Stream{Short: true}
	for n, at := range []time.Duration{time.Second, 5 * time.Second} {
		batch := &wire.Posts{}
		batch.Signatures, batch.Packed = stream.Pack([]post.Post{signed(memberKey, n, 0)})
		if err := s.Receive(at, writer, batch); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Receive(6*time.Second, reader, &wire.Watch{Number: 1, Start: true, All: true, Lacks: 2000}); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		s.Step(6 * time.Second)
		_ = s.Receive(6*time.Second, reader, &wire.NextPosts{})
	}
	if *sent != 1 {
		t.Errorf("it was sent %d posts", *sent)
	}
}

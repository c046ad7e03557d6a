package live

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// These tests play the members of one hub. Whole sites among faults are the simulator's business.

// A bench is a hub with no writes of its own. Every other phone has the same key.
type bench struct {
	*View
	situation Situation
	sent      int // messages
	streams   map[Link]*streams
}

var (
	memberKey, _ = trust.NewSecret(rand.NewChaCha8([32]byte{1}))
	otherKey, _  = trust.NewSecret(rand.NewChaCha8([32]byte{2}))
	writer       = Route{Link: 1, Phone: 1}
	reader       = Route{Link: 2, Phone: 2}
)

func (*bench) Outbox() (_, _ stretch.Ranges)                  { return nil, nil }
func (*bench) OwnWrite(event.ID) (_ event.Event, _ bool)      { return }
func (*bench) LastSaved() (_ []event.Event, _ event.Position) { return }

func chartTopic(key string) post.Topic { return post.NewTopic(post.Chart, key) }

// newBench has the reader subscribe to chart "0".
func newBench(t *testing.T) *bench {
	b := &bench{situation: Situation{Serverless: true}, streams: map[Link]*streams{}}
	b.View = New(Config{
		Self: 9, Secret: memberKey, Phone: b, Table: heard.New(trust.Key{}, roster.Load(memstore.New(), trust.Key{})), Send: func(Link, wire.Message) { b.sent++ },
		KeyOf: func(event.PhoneID) (trust.Key, bool) { return memberKey.Key(), true },
	})
	b.Topics = func(e *event.Event) []post.Topic { return []post.Topic{chartTopic(e.Entities[0].Key)} }
	b.pass(time.Second)
	if err := errors.Join(
		b.Receive(writer, &wire.Watch{Number: 1, Start: true, Serverless: true}),
		b.Receive(reader, &wire.Watch{Number: 1, Start: true, Serverless: true, Add: []wire.Digest{{Topic: chartTopic("0")}}}),
	); err != nil {
		t.Fatal(err)
	}
	b.pass(time.Second)
	return b
}

// pass lets time go by, and counts the messages that the hub then sends.
func (b *bench) pass(d time.Duration) (messages int) {
	b.sent = 0
	b.Advance(Time{Now: b.time.Now + d, Running: b.time.Running + d})
	b.Step(b.situation)
	return b.sent
}

func signed(key trust.Secret, n, chart int) post.Post {
	return post.Sign(trust.Key{}, key, &event.Event{
		ID: event.ID{Phone: 1, Boot: 1, Counter: uint32(n + 1)}, Time: int64(n) * 1000, Kind: "dose",
		Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint(chart)}}, Body: fmt.Appendf(nil, `{"note":"%20000s"}`, ""),
	})
}

func (b *bench) deliver(from Route, news wire.PostsNews, posts ...post.Post) error {
	if b.streams[from.Link] == nil {
		b.streams[from.Link] = &streams{}
	}
	out := b.streams[from.Link]
	batch := &wire.Posts{Fresh: len(posts), Current: true, News: out.packNews(news)}
	batch.Signatures, batch.Packed = out.posts.Pack(posts)
	return b.Receive(from, batch)
}

func TestAPostThatItsAuthorDidNotSignGoesNowhere(t *testing.T) {
	b := newBench(t)
	if err := b.deliver(writer, wire.PostsNews{}, signed(otherKey, 0, 0)); !errors.Is(err, post.ErrForged) || b.pass(time.Second) > 0 {
		t.Errorf("a forgery gave %v, and %d messages", err, b.sent)
	}
	if err := b.deliver(writer, wire.PostsNews{}, signed(memberKey, 0, 0)); err != nil || b.pass(time.Second) != 1 {
		t.Errorf("a true post gave %v, and %d messages", err, b.sent)
	}
}

func TestAMemberSpeaksOnlyForItself(t *testing.T) {
	b := newBench(t)
	err := b.deliver(writer, wire.PostsNews{Heard: []wire.Heard{
		{Phone: writer.Phone}, {Phone: reader.Phone},
	}})
	_, itself := b.Heard(writer.Phone)
	if _, other := b.Heard(reader.Phone); err != nil || !itself || other {
		t.Errorf("the member is heard: %v; the phone that it named is: %v; %v", itself, other, err)
	}
}

func TestAHubThatFindsAServerServesItsMembersUntilTheyLeave(t *testing.T) {
	b := newBench(t)
	b.situation.Serverless = false
	b.pass(time.Millisecond)
	if err := b.deliver(writer, wire.PostsNews{}, signed(memberKey, 0, 0)); err != nil || b.pass(time.Second) == 0 || b.Waiting() > 0 {
		t.Errorf("a member with no server still waits for %d posts: %v", b.Waiting(), err)
	}
	if err := errors.Join(b.Receive(reader, &wire.Watch{}), b.Receive(writer, &wire.Watch{})); err != nil || b.Helping() {
		t.Errorf("it is still needed once they have left: %v", err)
	}
	b.pass(leaveWithin)
	if b.pass(keepFor); b.pool.bytes > 0 {
		t.Errorf("it still has %d bytes of posts", b.pool.bytes)
	}
}

func TestMemoryIsBoundedThoughASubscriberNeverReads(t *testing.T) {
	b := newBench(t)
	for n := range 5000 {
		if err := b.deliver(writer, wire.PostsNews{}, signed(memberKey, n, n%2*n)); err != nil {
			t.Fatal(err)
		}
		b.pass(time.Second)
		if most := chartTopic("0").Limit() + maxFresh + 10; b.pool.bytes > hubBytes || b.Waiting() > most {
			t.Fatalf("after %d posts the pool has %d bytes, and %d wait", n, b.pool.bytes, b.Waiting())
		}
	}
	if !b.pool.isCut(chartTopic("1")) || b.pool.isCut(chartTopic("4999")) {
		t.Error("the idlest chart should be marked as cut, and the newest not")
	}
}

func TestMessagesBeyondTheLimitsAreRefused(t *testing.T) {
	for name, message := range map[string]wire.Message{
		"too many topics": &wire.Watch{Number: 2, Add: make([]wire.Digest, wire.MaxTopics+1)},
		"too many marks":  &wire.Watch{Number: 2, Add: []wire.Digest{{Marks: make([]wire.Mark, wire.MaxMarks+1)}}},
		"not a batch":     &wire.Posts{Packed: []byte("x")},
		"a negative age":  &wire.Posts{News: new(post.NewsStream).Compress(pack.Encode(wire.PostsNews{Heard: []wire.Heard{{Age: -1}}}))},
	} {
		if newBench(t).Receive(writer, message) == nil {
			t.Errorf("%s: taken", name)
		}
	}
}

// Whatever two phones have, a digest brings all that is lacked. What it costs follows the age of the oldest difference.
func TestADigestBringsWhatIsLacked(t *testing.T) {
	topic := chartTopic("0")
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		hub, member := newPool(), newPool()
		count := 1 + dice.IntN(500)
		unsure := 1 + dice.IntN(count) // so many of the newest may be on one side only
		for n := range count {
			it := &Item{hash: dice.Uint64(), second: int64(n / 2), topics: []post.Topic{topic}}
			for _, p := range []*pool{&hub, &member} {
				if n < count-unsure || dice.IntN(4) > 0 {
					p.add(it)
				}
			}
		}
		sent, _ := hub.compare(member.digest(topic))
		if slices.ContainsFunc(hub.of(topic), func(it *Item) bool { return !member.has(it.hash) && !slices.Contains(sent, it) }) {
			t.Fatalf("seed %d: a post that the member lacks is not sent", seed)
		}
		if len(sent) > (markGrowth+1)*(unsure+newestMark) {
			t.Fatalf("seed %d: %d posts are sent for a difference among the newest %d", seed, len(sent), unsure)
		}
	}
}

func TestTwoFullTopicsThatWereTrimmedApartCostLittleToCompare(t *testing.T) {
	topic := post.NewTopic(post.Wide, "blood")
	hub, member := newPool(), newPool()
	for n := range topic.Limit() + 1 {
		it := &Item{hash: uint64(n + 1), second: int64(n), topics: []post.Topic{topic}}
		if member.add(it); n > 0 {
			hub.add(it)
		}
	}
	if sent, _ := hub.compare(member.digest(topic)); len(sent) > largestMark {
		t.Errorf("%d posts are sent again", len(sent))
	}
}

func (*bench) Settled() event.Position { return event.Position{} }

func (*bench) Outside(event.Spans) (_ []event.Entry, _ event.Spans) { return }

package live

import (
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/silence"
	"lifeboat/internal/model/trust"
)

// saying is a peer's report that it has just heard a phone give a word.
func saying(key trust.Secret, w post.Word) wire.Heard {
	return wire.Heard{Phone: w.Phone, Word: w.Sign(trust.Key{}, key)}
}

func (b *bench) report(t *testing.T, heard wire.Heard, posts ...post.Post) (inTouch bool) {
	t.Helper()
	if err := b.deliver(writer, wire.PostsNews{Echo: b.clock.Milliseconds(), Heard: []wire.Heard{heard}}, posts...); err != nil {
		t.Fatal(err)
	}
	h, ok := b.Heard(heard.Phone)
	return ok && h.Ago <= InTouchFor
}

func TestAPhoneIsHeardOnlyOnANewWordOfItsOwn(t *testing.T) {
	b := newBench(t)
	first, second := post.Word{Phone: 1, Boot: 1, Number: 2}, post.Word{Phone: 1, Boot: 2, Number: 1}
	if b.report(t, wire.Heard{Phone: 1}) || b.report(t, saying(otherKey, first)) {
		t.Error("it is heard on no word, or a forged one")
	}
	if !b.report(t, saying(memberKey, first)) || !b.report(t, saying(memberKey, second)) {
		t.Error("it is not heard on its own")
	}
	b.pass(signEvery + InTouchFor + time.Second)
	for _, old := range []post.Word{first, second, {Phone: 1, Boot: 1, Number: 1}} {
		if b.report(t, saying(memberKey, old)) {
			t.Errorf("it is heard on the old word %+v", old)
		}
	}
}

func TestATopicIsNotCoveredUntilEachListedPostHasCome(t *testing.T) {
	b, topic := newBench(t), chartTopic("0")
	b.report(t, saying(memberKey, post.Word{Phone: 1, Boot: 1, Number: 1, Listed: []post.Listed{{Topic: topic, Boot: 1, Counter: 1}}}))
	b.Subscribe(Subscription{Topics: []post.Topic{topic, chartTopic("1")}})
	b.report(t, saying(memberKey, post.Word{Phone: 1, Boot: 1, Number: 2})) // it has had no room to list it again
	if b.Covers(topic) || !b.Covers(chartTopic("1")) {
		t.Error("the topic is covered, or another is not")
	}
	b.report(t, wire.Heard{Phone: 1}, signed(memberKey, 0, 0))
	if b.TakeArrived(); !b.Covers(topic) {
		t.Error("the post has come, and the topic is not covered")
	}
}

func TestOnlyAWordWithItsNumberAnswersACall(t *testing.T) {
	b := newBench(t)
	b.report(t, saying(memberKey, post.Word{Phone: 1, Number: 1, Calls: []uint64{6}}))
	b.report(t, saying(otherKey, post.Word{Phone: 1, Number: 2, Calls: []uint64{7}}))
	if !b.HasAnswered(1, 6) || b.HasAnswered(1, 7) {
		t.Error("a true answer is not taken, or a forged one is")
	}
}

// A hub that was off may bring the word of an earlier boot last.
func TestABootsVisitsEndOnlyOnTheWordOfOneThatFollowedIt(t *testing.T) {
	visit := func(boot uint64, chart uint32, earlier ...uint32) post.Word {
		return post.Word{Phone: 1, Boot: boot, Number: 1, Visit: silence.Visit{Opened: silence.OpenedOf(chart)}, Earlier: earlier}
	}
	opened := func(words ...post.Word) (all silence.Opened) {
		b := newBench(t)
		for _, w := range words {
			b.report(t, saying(memberKey, w))
		}
		for _, visitor := range b.Visitors() {
			all += visitor.Opened
		}
		return all
	}
	old, next, muchLater := visit(1, 10), visit(2, 20, 1), visit(9, 90, 8)
	if want := silence.OpenedOf(20); opened(old, next) != want || opened(next, old) != want {
		t.Error("the later boot's visit does not take the place of the earlier's")
	}
	if both := opened(muchLater, old); !both.Has(10) || !both.Has(90) {
		t.Error("of two boots in no known order, one's visit is dropped")
	}
}

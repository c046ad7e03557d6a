package live

import (
	"testing"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

var otherHub, thirdHub = Route{Link: 3, Phone: 3}, Route{Link: 4, Phone: 4}

// A joinedHub is a bench that exchanges posts with two other hubs.
type joinedHub struct {
	*bench
	t     *testing.T
	asked map[Link]uint32 // the last Watch that each link was sent
	told  map[Link]bool   // the Apart of its last batch
}

// newJoinedHub has heard some phones through otherHub.
func newJoinedHub(t *testing.T, members ...event.PhoneID) *joinedHub {
	h := &joinedHub{bench: newBench(t), t: t, asked: map[Link]uint32{}, told: map[Link]bool{}}
	h.cfg.Send = func(l Link, m wire.Message) {
		switch m := m.(type) {
		case *wire.Watch:
			h.asked[l] = m.Number
		case *wire.Posts:
			h.told[l] = m.Apart
		}
	}
	for _, hub := range []Route{otherHub, thirdHub} {
		h.streams[hub.Link] = &streams{}
		h.receive(hub, &wire.Watch{Number: 1, Start: true, All: true, Serverless: true})
	}
	h.pass(time.Second)
	h.run(10, func() { h.answer(otherHub, 0, false, members...) })
	h.want("while all is well", false, false)
	return h
}

func (h *joinedHub) receive(from Route, m wire.Message) {
	h.t.Helper()
	if err := h.Receive(from, m); err != nil {
		h.t.Fatal(err)
	}
}

// answer brings a batch that a hub sent some time ago.
func (h *joinedHub) answer(hub Route, delay time.Duration, apart bool, members ...event.PhoneID) {
	news := wire.PostsNews{Echo: (h.clock - delay).Milliseconds(), Heard: []wire.Heard{{Phone: hub.Phone}}}
	for _, phone := range members {
		news.Heard = append(news.Heard, wire.Heard{Phone: phone})
	}
	out := h.streams[hub.Link]
	batch := &wire.Posts{Read: h.asked[hub.Link], Current: true, Apart: apart, News: out.packNews(news)}
	batch.Signatures, batch.Packed = out.posts.Pack(nil)
	h.receive(hub, batch)
}

// run has the reader and thirdHub renew their subscriptions each second.
func (h *joinedHub) run(seconds int, each func()) {
	for range seconds {
		each()
		for _, p := range []Route{reader, thirdHub} {
			h.receive(p, &wire.Watch{Number: 2, Hurry: true, Serverless: true, All: p == thirdHub})
		}
		h.pass(time.Second)
	}
}

func (h *joinedHub) want(when string, apart, toldToHubs bool) {
	h.t.Helper()
	if h.Apart() != apart || h.told[reader.Link] != apart || h.told[thirdHub.Link] != toldToHubs {
		h.t.Errorf("%s, it is apart: %v; its member is told so: %v; another hub is: %v", when, h.Apart(), h.told[reader.Link], h.told[thirdHub.Link])
	}
}

func TestAHubSaysThatItIsApartFromAnotherThatIsFarBehind(t *testing.T) {
	h := newJoinedHub(t, 5, 6)
	h.run(20, func() { h.answer(otherHub, 2*time.Second, false, 5, 6) })
	h.want("with batches 2 s late", false, false)
	h.run(20, func() { h.answer(otherHub, 8*time.Second, false, 5, 6) })
	h.want("with batches 8 s late", true, true)
	h.run(1, func() { h.answer(otherHub, 0, false, 5, 6) })
	h.want("once it has caught up", false, false)
}

func TestAHubIsApartFromALostOneUntilItsMembersAreHeard(t *testing.T) {
	h := newJoinedHub(t, 5, 6)
	h.Closed(otherHub.Link)
	h.run(600, func() {})
	h.want("ten minutes after the link closed", true, true)
	h.run(1, func() { h.answer(thirdHub, 0, false, 5) })
	h.want("with only one still unheard", false, false)
}

func TestALostHubWhoseMembersWereNotInUseLeavesNobodyApart(t *testing.T) {
	h := newJoinedHub(t, 5, 6, 7)
	h.cfg.Table.State(post.Row{Phone: 5, Number: 1, PutAway: true})
	h.run(60, func() { h.answer(otherHub, 0, false, 5, 7) })
	h.Closed(otherHub.Link)
	h.run(60, func() {})
	h.want("with one put away, and one that fell silent long before", false, false)
}

func TestAHubTellsOnlyItsMembersThatAnotherIsApart(t *testing.T) {
	h := newJoinedHub(t)
	h.run(2, func() { h.answer(otherHub, 0, true) })
	h.want("on another's word", true, false)
}

func TestAHubIsApartOnceItsOwnMembersHaveLeftForOneThatItCannotHear(t *testing.T) {
	h := newJoinedHub(t)
	for _, member := range []Route{writer, reader} {
		if err := h.deliver(member, wire.PostsNews{Echo: h.clock.Milliseconds(), Heard: []wire.Heard{{Phone: member.Phone}}}); err != nil {
			t.Fatal(err)
		}
	}
	h.run(10, func() {})
	h.want("before they are due to speak", false, false)
	h.run(5, func() {})
	h.want("once they have not", true, true)
}

func TestAHubThatCannotCatchUpWithAnyOtherIsApart(t *testing.T) {
	b := newBench(t)
	b.situation.Routes = []Route{{Link: 3, Phone: 3, Dialled: true}}
	for second := range 10 {
		if b.pass(time.Second); second < 2 && b.Apart() || second > 4 && !b.Apart() {
			t.Errorf("after %d s, it is apart: %v", second, b.Apart())
		}
	}
	if err := b.Receive(b.situation.Routes[0], &wire.Posts{Read: b.watches, Current: true}); err != nil {
		t.Fatal(err)
	}
	if b.pass(time.Second); b.Apart() {
		t.Error("it has caught up, and is still apart")
	}
}

func TestAHubAnswersItsOwnFormOnlyOnceAMemberHasSpoken(t *testing.T) {
	b := newBench(t)
	var probed []Link
	b.cfg.Send = func(l Link, m wire.Message) {
		if batch, ok := m.(*wire.Posts); ok && batch.Ack {
			probed = append(probed, l)
		}
	}
	form := &wire.Confirm{Nonce: 1}
	b.Confirm(form)
	b.pass(time.Millisecond)
	if b.pass(2 * time.Second); b.Confirm(form).Relayed || len(probed) != 2 {
		t.Errorf("with no word from %v, its form is answered: %v", probed, b.Confirm(form).Relayed)
	}
	if err := b.Receive(reader, &wire.NextPosts{}); err != nil || !b.Confirm(form).Relayed {
		t.Errorf("a member has spoken, and its form is not answered: %v", err)
	}
}

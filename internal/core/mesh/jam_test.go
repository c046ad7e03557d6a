package mesh

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// withHub is a phone at a site of 180 that has one hub, and would like a second.
func withHub() (*bench, *link) {
	b := amongMany(false)
	b.play(time.Second, func(Output) {})
	c := b.known.candidates[0]
	c.link = b.newLink(true)
	c.link.target, c.link.peer, c.link.connected = c, c.Phone, true
	c.link.route = &route{hub: c.Hub, answered: true}
	return b, c.link
}

// answerAfter has every offer through a hub time out, and the hub then answer the phone's question after some time.
// It reports whether the phone dialled or searched.
func (b *bench) answerAfter(hub *link, delay, playFor time.Duration) (looked bool) {
	b.play(playFor, func(out Output) {
		looked = looked || len(out.Dial) > 0 || out.Discover
		if hub.route.asking && b.running-hub.route.askedAt >= delay {
			b.Receive(b.time, hub.number, wire.Encode(&wire.Crew{}))
			b.strike(hub)
		}
	})
	return looked
}

func TestAPhoneStaysWithItsHubWhileTheChannelIsFull(t *testing.T) {
	b, hub := withHub()
	b.answerAfter(hub, 1500*time.Millisecond, 2*time.Second)
	if looked := b.answerAfter(hub, 1500*time.Millisecond, 50*time.Second); looked || hub.target.demotedUntil != 0 {
		t.Fatalf("it looked for other hubs (%v), or marked this one down until %v", looked, hub.target.demotedUntil)
	}
	if !b.answerAfter(hub, 1500*time.Millisecond, time.Minute) {
		t.Error("on a network that is always slow, it never tries another hub")
	}
}

func TestAHubThatAnswersPromptlyAndMakesNoCopiesIsLeft(t *testing.T) {
	b, hub := withHub()
	if b.answerAfter(hub, 100*time.Millisecond, 5*time.Second); hub.target.demotedUntil == 0 {
		t.Error("the hub keeps its rank")
	}
}

func TestAHolderIsLateOnlyBesideTheOthers(t *testing.T) {
	for _, othersAnswer := range []bool{true, false} {
		b := amongMany(true)
		for i := range 100 {
			l := b.newLink(false)
			l.peer = event.PhoneID(i + 1)
			must(0, b.onPresent(l, &wire.Present{Self: wire.Hub{Phone: l.peer}}))
		}
		b.play(time.Second, func(Output) {})
		crew := slices.Clone(b.hub.members[:crewSize])
		for _, l := range crew {
			l.seat.forwards = []wire.Forward{{}}
			b.sendForwards(l)
		}
		if othersAnswer {
			for _, l := range crew[1:] {
				b.passReplies(l, &wire.Replies{})
			}
		}
		if b.play(2*lateAfter, func(Output) {}); crew[0].seat.late != othersAnswer {
			t.Errorf("the others answered: %v; the silent one is late: %v", othersAnswer, crew[0].seat.late)
		}
	}
}

func TestALateOfferGoesAgainAtOnceOnlyByAnotherWay(t *testing.T) {
	for _, crewChanges := range []bool{false, true} {
		b, hub := withHub()
		hub.route.crew = []event.PhoneID{7}
		p := &parcel{via: hub, ids: stretch.Only(event.ID{Phone: 1, Boot: 1, Counter: 1}), sentAt: b.running, waiting: []event.PhoneID{7}}
		b.author.parcels = []*parcel{p}
		if crewChanges {
			hub.route.crew = []event.PhoneID{8}
		}
		if b.play(2*livePatience, func(Output) {}); p.underWay() == crewChanges || hub.route.strikes != 1 {
			t.Errorf("the crew changed: %v; the offer stands: %v; the hub has %d strikes", crewChanges, p.underWay(), hub.route.strikes)
		}
		if b.play(10*time.Second, func(Output) {}); p.underWay() {
			t.Error("an offer that was lost is never made again")
		}
	}
}

func TestAPhoneWhoseDialIsAnsweredLateWaitsForThatHub(t *testing.T) {
	b := amongMany(true)
	var first Link
	for first == 0 {
		b.play(100*time.Millisecond, func(out Output) {
			if len(out.Dial) > 0 {
				first = out.Dial[0].Link
			}
		})
	}
	b.play(1500*time.Millisecond, func(Output) {})
	b.Answered(first)
	b.play(8*time.Second, func(out Output) {
		if len(out.Dial) > 0 || out.Discover {
			t.Fatalf("after %v it does %+v", b.time.Mono, out)
		}
	})
}

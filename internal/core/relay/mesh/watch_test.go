package mesh

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A playedHub answers each probe after a delay, or never if that is zero.
type playedHub struct {
	*link
	delay   time.Duration
	pending []uint32
	probes  int
}

// withHubs is a phone at a site of 180 that has two hubs, and a new write on its way through the first.
func withHubs(first, second time.Duration) (b *bench, hubs []*playedHub, p *parcel) {
	b = amongMany(false)
	b.play(time.Second, func(Output) {})
	for i, delay := range []time.Duration{first, second} {
		c := b.known.candidates[i]
		c.link = b.newLink(true)
		c.link.target, c.link.peer, c.link.connected, c.link.spokeAt = c, c.Phone, true, b.running
		c.link.route = &route{hub: c.Hub, answered: true, told: wire.Present{Self: b.self}, dueAt: time.Hour}
		hubs = append(hubs, &playedHub{link: c.link, delay: delay, pending: []uint32{1}})
	}
	ids := stretch.Only(event.ID{Phone: b.self.Phone, Boot: 1, Counter: 1})
	p = &parcel{number: 1, via: hubs[0].link, ids: ids, sentAt: b.running, waiting: []event.PhoneID{7}}
	b.author.parcels = []*parcel{p}
	return b, hubs, p
}

func (b *bench) playHubs(hubs []*playedHub, d time.Duration) {
	b.play(d, func(Output) {
		for _, h := range hubs {
			if h.delay > 0 && h.route.probing && b.running-h.route.probedAt >= h.delay {
				h.probes++
				b.Receive(b.time, h.number, wire.Encode(&wire.Probed{Pending: h.pending}))
			}
		}
	})
}

func TestAnOfferStandsWhileEveryHubIsAsLate(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 9 * time.Second} {
		b, hubs, p := withHubs(delay, delay)
		if b.playHubs(hubs, 25*time.Second); !p.underWay() || b.routes()[0] != hubs[0].link || hubs[0].probes > 7 {
			t.Errorf("with answers after %v, the offer stands: %v, after %d probes", delay, p.underWay(), hubs[0].probes)
		}
	}
}

func TestAHubThatIsSilentWhileAnotherAnswersIsLeftAtOnce(t *testing.T) {
	b, hubs, p := withHubs(0, 100*time.Millisecond)
	if b.playHubs(hubs, 1300*time.Millisecond); p.underWay() || b.routes()[0] != hubs[1].link {
		t.Fatal("the phone still waits for its first hub")
	}
	if b.playHubs(hubs, 10*time.Second); b.find(hubs[0].number) != nil {
		t.Error("the link stays open")
	}
}

func TestAHubThatAnswersAndMakesNoCopiesIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		pending []uint32
		within  time.Duration
	}{
		"it has lost the offer":       {nil, time.Second},
		"it keeps promising to reply": {[]uint32{1}, 2*longestLivePart + time.Second},
	} {
		b, hubs, p := withHubs(100*time.Millisecond, 100*time.Millisecond)
		target := hubs[0].target
		hubs[0].pending = c.pending
		if b.playHubs(hubs, c.within); p.underWay() || target.demotedUntil == 0 {
			t.Errorf("%s, and keeps its rank", name)
		}
	}
}

func TestAHubRefusesInPlaceOfAHolderThatIsLateBesideTheOthers(t *testing.T) {
	for _, otherAnswers := range []bool{true, false} {
		b := newBench()
		b.play(time.Second, func(Output) {})
		author, _, _ := b.join(idOf(b.secrets[1]), b.secrets[1], binding)
		other, _, _ := b.join(idOf(b.secrets[2]), b.secrets[2], binding)
		b.site.phones = 180
		offer := b.offer(idOf(b.secrets[1]), b.secrets[1])
		offer.To = []event.PhoneID{idOf(b.secrets[1]), idOf(b.secrets[2])} // the author is the holder that stays silent
		b.say(author, offer)
		if otherAnswers {
			b.say(other, &wire.Replies{Replies: []wire.Reply{{Member: uint64(author), Holder: idOf(b.secrets[2]), Parcel: 1, Got: 1}}})
		}
		refusedWithin := func(d time.Duration) (refused bool) {
			b.play(d, func(out Output) {
				for _, send := range out.Send {
					replies, ok := must(wire.Decode(send.Data)).(*wire.Replies)
					refused = refused || ok && slices.ContainsFunc(replies.Replies, func(r wire.Reply) bool { return r.Holder == offer.To[0] })
				}
			})
			return refused
		}
		if soon := refusedWithin(2 * lateAfter); soon != otherAnswers || !soon && !refusedWithin(2*lateAfter) {
			t.Errorf("the other holder answered: %v; the hub refused soon: %v", otherAnswers, soon)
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

func TestHubsThatAnEarlierReleaseStoredAreRemembered(t *testing.T) {
	b := newBench()
	hub := []any{7, []string{"there"}, true, false}
	b.cfg.Store.Put(hubsKey, pack.Record([]any{[]any{hub}, []any{}, false}))
	known := New(b.cfg).known.candidates
	if len(known) != 1 || !known[0].Equal(wire.Hub{Phone: 7, Addresses: []string{"there"}, Powered: true}) {
		t.Errorf("it knows %+v", known)
	}
}

func TestAWiredHubOutranksAPoweredOne(t *testing.T) {
	b := newBench()
	b.Listed(&wire.Hubs{Best: []wire.Hub{{Phone: 1, Addresses: []string{"a"}, Powered: true}, {Phone: 2, Addresses: []string{"b"}, Wired: true}}})
	if best := b.bestHubs(1); best[0].Phone != 2 {
		t.Errorf("it chooses %+v", best[0].Hub)
	}
}

func TestAWriteThatASilentServerHasNotAnsweredIsCopiedOnlyIfAHubAnswersSooner(t *testing.T) {
	for delay, want := range map[time.Duration]bool{100 * time.Millisecond: true, time.Second: false} {
		b, hubs, p := withHubs(delay, delay)
		b.author.parcels = nil
		stalled := Stalled{Unanswered: stretch.Ranges{p.ids}, Silence: 600 * time.Millisecond}
		for hub := hubs[0]; stalled.Silence < 2*time.Second && len(b.author.stalled) == 0; stalled.Silence += 100 * time.Millisecond {
			b.time.Mono += 100 * time.Millisecond
			if b.Drain(b.time, Situation{Served: true, Stalled: stalled}); hub.route.probing && b.running-hub.route.probedAt >= delay {
				hub.probes++
				b.Receive(b.time, hub.number, wire.Encode(&wire.Probed{}))
			}
		}
		if copies := len(b.author.stalled) > 0; copies != want || hubs[0].probes != 1 {
			t.Errorf("with answers after %v, it copies: %v, after %d probes", delay, copies, hubs[0].probes)
		}
	}
}

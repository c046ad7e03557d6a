package mesh

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// amongMany is a phone at a site of 180, which remembers twenty other hubs.
func amongMany(listed bool) *bench {
	b := newBench()
	b.site.phones = 180
	list := &wire.Hubs{}
	if listed {
		list.Best = append(list.Best, b.self)
	}
	for i := range 20 {
		list.Best = append(list.Best, wire.Hub{Phone: event.PhoneID(i + 1), Addresses: []string{fmt.Sprint("hub ", i)}})
	}
	b.Listed(list)
	return b
}

// play lets time pass with no server, and shows each output to f.
func (b *bench) play(d time.Duration, f func(Output)) {
	for end := b.time.Mono + d; b.time.Mono < end; b.time.Mono += 100 * time.Millisecond {
		out, _ := b.Drain(b.time, Situation{})
		f(out)
	}
}

func TestHandshakesDieDownOnAFullChannel(t *testing.T) {
	b := amongMany(true)
	answerAt := map[time.Duration][]Dial{}
	handshakes := 0
	b.play(time.Minute, func(out Output) { // every dial is answered late, and no handshake ends
		answerAt[b.time.Mono+2*time.Second] = out.Dial
		for _, dial := range answerAt[b.time.Mono] {
			if b.Answered(dial.Link); b.find(dial.Link) != nil {
				handshakes++
			}
		}
	})
	if handshakes < 2 || handshakes > 5 { // five from each of 180 phones take a sixth of that minute
		t.Errorf("the phone began %d handshakes in a minute", handshakes)
	}
}

func TestHubsThatAreGoneAreAllTriedSoon(t *testing.T) {
	b := amongMany(true)
	tried, searched := map[string]bool{}, false
	b.play(30*time.Second, func(out Output) {
		searched = searched || out.Discover
		for _, dial := range out.Dial {
			tried[dial.Addresses[0]] = true
		}
	})
	if len(tried) != 20 || !searched {
		t.Errorf("it tried %d hubs; it searched the network: %v", len(tried), searched)
	}
}

func TestAPhoneWithNothingToCopyLetsTheRushPass(t *testing.T) {
	b := amongMany(false)
	b.play(8*time.Second, func(out Output) {
		if len(out.Dial) > 0 || out.Discover || b.Advertises() {
			t.Fatalf("after %v it advertises (%v), or does %+v", b.time.Mono, b.Advertises(), out)
		}
	})
	if b.play(time.Minute, func(Output) {}); !b.Advertises() {
		t.Error("it cannot be found, though no hub has answered it")
	}
}

func TestOnlyABusyHubWhoseAnswersStaySlowStepsDown(t *testing.T) {
	for _, c := range []struct {
		members, earlier int
		lag, spell       time.Duration
		narrow, want     bool
	}{
		{members: 100, lag: time.Second, spell: 15 * time.Second, want: true},
		{members: 100, lag: time.Second, spell: 30 * time.Second, narrow: true},
		{members: 100, lag: time.Second, spell: 45 * time.Second, narrow: true, want: true},
		{members: 100, lag: time.Second, spell: 6 * time.Second},
		{members: 100, lag: 200 * time.Millisecond, spell: time.Minute},
		{members: 4, lag: time.Second, spell: time.Minute},
		{members: 100, lag: time.Second, spell: time.Minute, earlier: maxStepDowns},
	} {
		b := newBench()
		b.play(time.Second, func(Output) {})
		b.known.steppedDown = c.earlier
		if !c.narrow {
			b.hub.air.ampleAnswers = manyAnswers
		}
		key := b.secrets[1]
		var holder Link
		for range c.members {
			holder, _, _ = b.join(idOf(key), key, binding)
		}
		offer := b.offer(idOf(key), key)
		offer.To = []event.PhoneID{idOf(key)}
		answerAt, told := map[time.Duration]bool{}, false
		b.play(c.spell, func(out Output) {
			for _, send := range out.Send {
				switch m := must(wire.Decode(send.Data)).(type) {
				case *wire.Forwards:
					answerAt[b.time.Mono+c.lag] = true
				case *wire.Crew:
					told = told || m.Hubs[0].Slow
				}
			}
			if answerAt[b.time.Mono] {
				b.Receive(b.time, holder, wire.Encode(&wire.Replies{}))
			}
			b.Receive(b.time, holder, wire.Encode(offer))
		})
		if told != c.want {
			t.Errorf("%+v: its members were told that it is slow: %v", c, told)
		}
	}
}

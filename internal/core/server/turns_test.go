package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestEachKindOfSteadyTrafficKeepsToItsShareOfTheAir(t *testing.T) {
	b := newBusySite(t, 6)
	b.play(8 * time.Second)
	for _, share := range []struct {
		most  float64
		kinds []string
	}{
		{2.6, []string{"Submit up", "Posts up"}},
		{9.5, []string{"Runs down", "Ack up", "Safe down"}},
		{7, []string{"Posts down", "NextPosts up"}},
		{8.5, []string{"Confirm up", "Confirmed down", "Calls down", "Called up", "Echo up", "Echo down", "Ping up", "Ping down"}},
		{26.5, nil},
	} {
		if took := b.points(share.kinds...); took > share.most {
			t.Errorf("%q take %.1f hundredths of the air, and may take %.1f", share.kinds, took, share.most)
		}
	}
	if longest := live.LongestTurn + 2*busyTick; b.seen > longest || b.answered > longest || b.safe > 300*time.Millisecond {
		t.Errorf("a record took %v to be seen and %v to be safe, and a form waited %v", b.seen, b.safe, b.answered)
	}
	half := newBusySite(t, 3)
	if half.play(8 * time.Second); b.points() > 2*half.points() {
		t.Errorf("half the phones take %.1f, and all of them %.1f", half.points(), b.points())
	}
}

func TestAWriteThatIsSubmittedAtOnceGoesUpOnlyOnce(t *testing.T) {
	b := newBusySite(t, 1)
	b.writeOn(0, "note") // a connection's first is posted by itself
	b.idle(time.Second)
	b.play(0)
	b.writeOn(0, "care")
	if b.idle(time.Second); b.shown != wardPhones-1 || b.count["Posts up"] > 0 {
		t.Errorf("%d colleagues are shown it, and %d batches of posts went up", b.shown, b.count["Posts up"])
	}
}

func TestAWriteThatIsSubmittedWithAFalseSignatureIsShownToNobody(t *testing.T) {
	b := newBusySite(t, 1)
	b.writeOn(0, "note")
	b.idle(time.Second)
	b.play(0)
	b.writeOn(0, "care")
	batch := must(wire.Decode(b.phones[0].Drain(b.now).Send[0])).(*wire.Submit)
	batch.Posts[0].Signature[0] ^= 1
	delete(b.conns, 1)
	b.server.Receive(b.now, 1, wire.Encode(batch))
	if b.idle(time.Second); b.shown > 0 {
		t.Errorf("%d colleagues are shown it", b.shown)
	}
}

// askedWard is one whose phones are asked so often that they are given time to speak by themselves.
func askedWard(t *testing.T) *busySite {
	b := newBusySite(t, 1)
	b.play(5 * time.Second)
	b.idle(time.Second)
	return b
}

func (b *busySite) idle(d time.Duration) {
	for range d / busyTick {
		b.tick()
	}
}

func (b *busySite) awaited(asker int, m *wire.Confirm) heard.Confirmation {
	b.t.Helper()
	so := b.phones[asker].Confirm(b.now, m)
	if !so.Relayed {
		b.t.Fatal("the server has not answered the form")
	}
	return so
}

func TestAPhoneThatSpeaksAfterAFormHasAskedIsNotCalled(t *testing.T) {
	b := askedWard(t)
	b.play(0)
	m := b.ask(0)
	b.idle(2 * busyTick)
	for n := 1; n < wardPhones; n++ {
		b.writeOn(n, "note")
	}
	b.idle(time.Second)
	if so := b.awaited(0, m); len(so.Awaited) > 0 || b.count["Calls down"] > 0 {
		t.Errorf("%d phones are awaited, and %d were called", len(so.Awaited), b.count["Calls down"])
	}
}

func TestWhatAPhoneSaidBeforeAFormAskedDoesNotAnswerIt(t *testing.T) {
	b := askedWard(t)
	leaver := b.phones[1]
	b.writeOn(1, "note")
	delayed := leaver.Drain(b.now).Send
	delete(b.conns, 2)
	b.tick()
	b.writeOn(1, "care")
	m := b.ask(0)
	b.idle(5 * busyTick)
	for _, data := range delayed {
		b.server.Receive(b.now, 2, data)
	}
	b.idle(time.Second)
	if so := b.awaited(0, m); !slices.Equal(so.Awaited, []event.PhoneID{leaver.Status().Self.Line}) {
		t.Errorf("%v are awaited", so.Awaited)
	}
}

func TestAPhoneListsADoseThatWaitsBehindItsBacklog(t *testing.T) {
	for _, formFirst := range []bool{false, true} {
		b := askedWard(t)
		b.lost = &wire.AskOutbox{}
		var m *wire.Confirm
		if formFirst { // the backlog is made as the phone is asked for an echo
			m = b.ask(0)
			for b.play(0); b.count["Calls down"] == 0; {
				b.now.Mono += busyTick
				b.drainPhones()
				b.drainServer()
			}
		}
		for range 2 * wire.MaxUnasked {
			b.writeOn(1, "note")
		}
		dose := b.writeOn(1, "care")
		if !formFirst {
			m = b.ask(0)
		}
		b.idle(time.Second)
		if so := b.awaited(0, m); len(so.Awaited) > 0 || len(so.Answers) != 1 || !slices.Contains(so.Answers[0].Listed, dose) {
			t.Errorf("with the form first: %v, %v are awaited, and the answers are %v", formFirst, so.Awaited, so.Answers)
		}
	}
}

func TestAQuietSitesFormIsAnsweredAtOnce(t *testing.T) {
	b := newBusySite(t, 2)
	b.idle(15 * time.Second)
	for b.play(0); len(b.forms) == 0 && b.count["Confirm up"] < 3; {
		b.ask(0)
		b.tick()
	}
	if len(b.forms) > 0 {
		t.Errorf("form %d waits", b.count["Confirm up"])
	}
}

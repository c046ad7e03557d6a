package transfer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/air/flow"
	"lifeboat/internal/format/wire"
)

const ms = time.Millisecond

// A phone answers reads of one message, and gathers what it is sent.
type phone struct {
	peer     *Peer
	link     flow.Link
	answer   []byte
	inbox    []wire.Message
	sent     int
	received []byte
}

// A bench is a scheduler's host, and phones on a perfect network.
type bench struct {
	*Scheduler
	t         *testing.T
	now       time.Duration
	phones    []*phone
	durable   []bool // of each message sent
	complete  []Progress
	abandoned map[*Upload]bool // whether it was cut
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t, now: time.Second, abandoned: map[*Upload]bool{}}
	b.Scheduler = New(b)
	return b
}

func (b *bench) Send(p *Peer, m wire.Message, durable bool) {
	to := p.Owner.(*phone)
	to.inbox = append(to.inbox, m)
	b.durable = append(b.durable, durable)
}

func (b *bench) Start(*Medium, Kind) time.Duration { return 0 }

func (b *bench) Downloading(*Peer, Kind, bool) {}

func (b *bench) Abandoned(u *Upload, cut bool) {
	if _, again := b.abandoned[u]; again {
		b.t.Error("an upload is abandoned twice")
	}
	b.abandoned[u] = cut
}

func message(size int, fill byte) []byte {
	return wire.Encode(&wire.Chunk{Data: bytes.Repeat([]byte{fill}, size)})
}

func (b *bench) join(answer []byte) *phone {
	p := &phone{answer: answer}
	p.peer = b.Join(b.now, p, &p.link, false, 5*ms)
	b.phones = append(b.phones, p)
	return p
}

func (b *bench) ask(p *phone, u *Upload) *Upload {
	u.Peer = p.peer
	first, _ := b.Upload(b.now, u)
	p.inbox = append(p.inbox, &first)
	return u
}

func page() *Upload {
	return &Upload{Kind: History, Subject: "page", Replaceable: true, Divisible: true}
}

// step fills the channel, and has some phones answer all that they have been sent.
func (b *bench) step(phones ...*phone) {
	b.Fill(b.now, Priorities{History: 1})
	for _, p := range phones {
		inbox := p.inbox
		p.inbox = nil
		for _, m := range inbox {
			b.reply(p, m)
		}
	}
	b.now += ms
}

func (b *bench) reply(p *phone, m wire.Message) {
	if chunk, ok := m.(*wire.Chunk); ok {
		p.received = append(p.received, chunk.Data...)
		b.now += time.Duration(400 * len(chunk.Data))
		if !chunk.More {
			b.Got(b.now, p.peer, &wire.Got{Transfer: chunk.Transfer, Spread: int64(len(chunk.Data)) * 2 / 5})
		}
		return
	}
	for _, chunk := range wire.Chunks(*m.(*wire.Read), p.answer) {
		chunk.Sum = new(wire.SumOf(p.answer))
		p.sent += len(chunk.Data)
		b.now += time.Duration(400 * len(chunk.Data))
		b.Received(b.now, p.peer, len(chunk.Data))
		progress, err := b.Chunk(b.now, p.peer, chunk)
		if err != nil {
			b.t.Fatal(err)
		}
		if progress.Complete {
			b.complete = append(b.complete, progress)
		}
	}
}

func (b *bench) run(phones ...*phone) {
	for range 200 {
		b.step(phones...)
	}
}

func (b *bench) expectAnswer(want []byte) {
	b.t.Helper()
	if len(b.complete) != 1 || b.complete[0].Answer == nil || !bytes.Equal(wire.Encode(b.complete[0].Answer), want) {
		b.t.Fatalf("%d uploads are complete, and one should be, with the answer", len(b.complete))
	}
	if len(b.uploads) > 0 || slices.ContainsFunc(b.phones, func(p *phone) bool { return p.peer.Busy() }) {
		b.t.Error("something is still under way")
	}
}

func TestAnotherPeerGoesOnFromWhereOneLeft(t *testing.T) {
	b, answer := newBench(t), message(300_000, 1)
	first, second := b.join(answer), b.join(answer)
	u := b.ask(first, page())
	for first.sent < len(answer)/2 {
		b.step(first)
	}
	b.Leave(b.now, first.peer)
	if cut, told := b.abandoned[u]; !told || !cut {
		t.Errorf("told %v, cut %v", told, cut)
	}
	b.ask(second, page())
	b.run(second)
	b.expectAnswer(answer)
	if first.sent+second.sent != len(answer) {
		t.Errorf("%d and %d bytes came for an answer of %d", first.sent, second.sent, len(answer))
	}
}

func TestAHelperWithOtherBytesIsLeftOut(t *testing.T) {
	b, answer := newBench(t), message(900_000, 1)
	first, other := b.join(answer), b.join(message(900_000, 2))
	u := b.ask(first, page())
	b.step(first)
	if b.Longest(b.Air(), History) != u || !other.peer.CanHelp(u) {
		t.Fatal("a long upload cannot be helped")
	}
	help := page()
	help.Helps = u
	b.ask(other, help)
	b.step(other)
	if _, told := b.abandoned[help]; !told || other.peer.CanHelp(u) || other.sent > 0 {
		t.Errorf("told %v, and it sent %d bytes", told, other.sent)
	}
	b.run(first)
	b.expectAnswer(answer)
}

func TestAStalledPeerLosesOnlyWhatAnotherCouldSend(t *testing.T) {
	b := newBench(t)
	p := b.join(message(100_000, 1))
	history := b.ask(p, page())
	outbox := b.ask(p, &Upload{Kind: Outboxes, Subject: p, Private: true, Kept: true})
	if stalled, _ := b.Watch(b.now + stallAfter); len(stalled) > 0 {
		t.Error("it is given up on at once")
	}
	stalled, dead := b.Watch(b.now + 5*time.Second)
	_, lostHistory := b.abandoned[history]
	_, lostOutbox := b.abandoned[outbox]
	if len(stalled) != 1 || len(dead) > 0 || !lostHistory || lostOutbox {
		t.Errorf("%d stalled and %d dead; history lost %v, outbox lost %v", len(stalled), len(dead), lostHistory, lostOutbox)
	}
	if _, dead := b.Watch(b.now + deadAfter + time.Second); len(dead) != 1 {
		t.Error("a peer that never answers keeps its connection")
	}
}

func TestAPeerThatDropsItsAnswersIsNotAskedForEver(t *testing.T) {
	b := newBench(t)
	p := b.join(nil)
	for range maxForgotten + 1 {
		u := b.ask(p, page())
		if _, err := b.Chunk(b.now, p.peer, &wire.Chunk{Transfer: u.id}); errors.Is(err, errForgotten) {
			return
		}
	}
	t.Error("it keeps its connection")
}

func TestOnlyADownloadsLastBytesWaitForTheDisk(t *testing.T) {
	b, data := newBench(t), message(200_000, 1)
	p := b.join(nil)
	b.Download(p.peer, Bulk, data)
	b.run(p)
	if !bytes.Equal(p.received, data) || b.Downloads(Bulk) > 0 {
		t.Fatalf("%d of %d bytes came", len(p.received), len(data))
	}
	if first := slices.Index(b.durable, true); first < len(b.durable)-2 || !b.durable[len(b.durable)-1] {
		t.Errorf("these waited: %v", b.durable)
	}
}

func TestAnOutboxGoesBeforeHistory(t *testing.T) {
	b := newBench(t)
	holder, writer := b.join(message(2_000_000, 1)), b.join(message(300_000, 2))
	b.ask(holder, page())
	b.step(holder)
	b.ask(writer, &Upload{Kind: Outboxes, Subject: writer, Private: true})
	for len(b.complete) == 0 {
		b.step(holder, writer)
	}
	if b.complete[0].Upload.Peer != writer.peer {
		t.Errorf("history was in first, with %d bytes of the outbox", writer.sent)
	}
}

func TestPeriodicCopiesWaitWhileTheyAreHeld(t *testing.T) {
	b := newBench(t)
	p := b.join(nil)
	b.Download(p.peer, Routine, message(10_000, 1))
	b.Fill(b.now, Priorities{History: 1, HoldRoutine: true})
	if len(p.inbox) > 0 {
		t.Error("they go all the same")
	}
	b.Fill(b.now, Priorities{History: 1})
	if len(p.inbox) == 0 {
		t.Error("they never go")
	}
}

func TestAnUploadThatStaffAwaitOvertakesOthersOfItsKind(t *testing.T) {
	b := newBench(t)
	idle, busy := b.join(message(600_000, 1)), b.join(message(600_000, 2))
	b.ask(idle, &Upload{Kind: Outboxes, Subject: idle, Private: true})
	b.ask(busy, &Upload{Kind: Outboxes, Subject: busy, Private: true, Awaited: true})
	if slices.Collect(b.Uploads())[0].Peer != busy.peer {
		t.Error("the awaited upload is not the first to be served")
	}
}

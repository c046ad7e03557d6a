package mesh

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/relay/heard"
	"lifeboat/internal/core/relay/stretchstore"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// These tests play a peer that misbehaves towards one hub. Honest phones among faults are the simulator's business.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A bench is a hub with an empty outbox, and the keys of the phones on its roster. The last of those is revoked.
type bench struct {
	*Mesh
	packers map[Link]*wire.Packer // these read what it sends
	time    clock.Now
	secrets []trust.Secret
	record  func(roster.Change)
}

func (*bench) Outbox() (_, _ stretch.Ranges)                  { return nil, nil }
func (*bench) OwnWrite(event.ID) (_ event.Event, _ bool)      { return }
func (*bench) LastSaved() (_ []event.Event, _ event.Position) { return }
func (*bench) CarryLimit() int64                              { return 1 << 20 }
func (b *bench) MergeRoster(p []roster.Piece) error           { return b.cfg.Roster.Merge(p) }

var binding = []byte("exporter")

func newBench() *bench {
	random := rand.NewChaCha8([32]byte{1})
	server := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
	disk := memstore.New()
	members := roster.Load(disk, server.Site)
	record := func(c roster.Change) { must(0, members.Append(1<<32|4, server.Secret, c)) }
	record(roster.Change{Open: &roster.Opening{Cert: server.Cert}})
	b := &bench{record: record}
	for i := range 4 {
		b.secrets = append(b.secrets, must(trust.NewSecret(random)))
		record(roster.Change{Enrol: &roster.Enrolment{Key: b.secrets[i].Key(), Name: fmt.Sprint(i), Early: true}})
	}
	record(roster.Change{Revoke: idOf(b.secrets[3])})
	b.Mesh = New(Config{Site: server.Site, Secret: b.secrets[0], Roster: members, Table: heard.New(server.Site, members), Store: disk, Carried: stretchstore.Open(disk), Phone: b, Random: random})
	b.packers = map[Link]*wire.Packer{}
	b.Listening([]string{"here"}, false)
	b.SetEnabled(b.time, true)
	return b
}

func idOf(s trust.Secret) event.PhoneID { return roster.IDOf(s.Key()) }

// Drain unpacks what the phone sends, so that a test may read any of it.
func (b *bench) Drain(now clock.Now, s Situation) (Output, stretch.Ranges) {
	out, copied := b.Mesh.Drain(now, s)
	for i, send := range out.Send {
		if b.packers[send.Link] == nil {
			b.packers[send.Link] = &wire.Packer{}
		}
		out.Send[i].Data = wire.Encode(must(b.packers[send.Link].Decode(send.Data)))
	}
	return out, copied
}

// say sends messages, lets a moment pass, and returns the answers and whether the link is still open.
func (b *bench) say(l Link, messages ...wire.Message) (answers []wire.Message, open bool) {
	for _, m := range messages {
		b.Receive(b.time, l, wire.Encode(m))
	}
	b.time.Mono += flushEvery
	out, _ := b.Drain(b.time, Situation{})
	for _, send := range out.Send {
		if send.Link == l {
			answers = append(answers, must(wire.Decode(send.Data)))
		}
	}
	return answers, b.find(l) != nil
}

// join goes through the handshake as a phone, signing with a key over a binding.
func (b *bench) join(as event.PhoneID, key trust.Secret, bound []byte) (l Link, answers []wire.Message, open bool) {
	l = b.Accepted(b.time, binding)
	hello := &wire.PeerHello{Version: wire.Version}
	greeting, _ := b.say(l, hello)
	signature := key.Sign(trust.ForPeerProof, pack.Encode([]any{b.cfg.Site, true, hello, greeting[0], bound}))
	answers, open = b.say(l, &wire.PeerProof{Phone: as, Signature: signature}, &wire.Present{Self: wire.Hub{Phone: as}})
	return l, answers, open
}

func (b *bench) offer(author event.PhoneID, key trust.Secret) *wire.Offer {
	e := event.Event{ID: event.ID{Phone: author, Boot: 1, Counter: 1}, Kind: "dose", Entities: []event.Entity{{Type: "patient", Key: "1"}}, Body: []byte("{}")}
	data := pack.Encode(stretch.Sign(b.cfg.Site, key, event.Hash{}, []event.Event{e}).Pack())
	return &wire.Offer{To: []event.PhoneID{b.self.Phone}, Part: wire.Part{Parcel: 1, Size: len(data), Data: data}}
}

func TestAStrangerGetsNothing(t *testing.T) {
	b := newBench()
	member, revoked := b.secrets[1], b.secrets[3]
	stranger := must(trust.NewSecret(rand.NewChaCha8([32]byte{2})))
	if _, answers, open := b.join(idOf(member), member, binding); len(answers) == 0 || !open {
		t.Fatal("a phone of the site was not let in")
	}
	for name, c := range map[string]struct {
		as, key trust.Secret
		bound   string
	}{
		"a key that is on no roster":        {stranger, stranger, "exporter"},
		"another phone's number":            {member, stranger, "exporter"},
		"a revoked phone":                   {revoked, revoked, "exporter"},
		"a proof relayed from another link": {member, member, "another"},
	} {
		if _, answers, open := b.join(idOf(c.as), c.key, []byte(c.bound)); len(answers) > 0 || open {
			t.Errorf("%s was sent %v; the link is open: %v", name, answers, open)
		}
	}
}

func TestSilentStrangersKeepNobodyOut(t *testing.T) {
	b := newBench()
	for range 3 * maxMembers {
		b.Accepted(b.time, binding)
	}
	if _, _, open := b.join(idOf(b.secrets[1]), b.secrets[1], binding); !open || len(b.links) > maxUnproved+2 {
		t.Fatalf("with %d links, a phone was let in: %v", len(b.links), open)
	}
}

func TestOnlyWhatATrustedAuthorSignedIsHeld(t *testing.T) {
	b := newBench()
	sender, other, revoked := b.secrets[1], b.secrets[2], b.secrets[3]
	l, _, _ := b.join(idOf(sender), sender, binding)
	b.say(l, b.offer(idOf(other), sender), b.offer(idOf(revoked), revoked))
	if ids := b.cfg.Carried.IDs(); len(ids) > 0 {
		t.Fatalf("it carries %v", ids)
	}
	if b.say(l, b.offer(idOf(other), other)); b.cfg.Carried.IDs().Len() != 1 {
		t.Fatal("it declined a true stretch that another phone delivered")
	}
}

func TestAPeerBeyondTheLimitsIsCutOffWithNothingLost(t *testing.T) {
	for name, abuse := range map[string]func(good *wire.Offer, as event.PhoneID) []wire.Message{
		"a flood of offers": func(good *wire.Offer, _ event.PhoneID) []wire.Message {
			return slices.Repeat([]wire.Message{good}, 100)
		},
		"a flood of questions": func(_ *wire.Offer, as event.PhoneID) []wire.Message {
			return slices.Repeat([]wire.Message{&wire.Present{Self: wire.Hub{Phone: as}}}, 10_000)
		},
		"a long part": func(*wire.Offer, event.PhoneID) []wire.Message {
			return []wire.Message{&wire.Offer{Part: wire.Part{Size: 1 << 20, Data: make([]byte, wire.MaxPart+1)}}}
		},
		"a huge parcel": func(*wire.Offer, event.PhoneID) []wire.Message {
			return []wire.Message{&wire.Offer{Part: wire.Part{Size: 1 << 40, Data: []byte{1}}}}
		},
		"a release": func(_ *wire.Offer, as event.PhoneID) []wire.Message {
			return []wire.Message{&wire.DropCarried{IDs: stretch.Ranges{{Phone: as, Boot: 1, From: 1, To: 1}}}}
		},
	} {
		b := newBench()
		key := b.secrets[1]
		bystander, _, _ := b.join(idOf(b.secrets[2]), b.secrets[2], binding)
		l, _, _ := b.join(idOf(key), key, binding)
		good := b.offer(idOf(key), key)
		b.say(l, good)
		_, open := b.say(l, abuse(good, idOf(key))...)
		if _, othersOpen := b.say(bystander); open || !othersOpen || b.cfg.Carried.IDs().Len() != 1 {
			t.Errorf("after %s: its link is open: %v; another's is: %v; the hub carries %v", name, open, othersOpen, b.cfg.Carried.IDs())
		}
	}
}

func TestAnAuthorThatSendsAsFastAsItIsAnsweredIsNotCutOff(t *testing.T) {
	b := newBench()
	key := b.secrets[1]
	l, _, _ := b.join(idOf(key), key, binding)
	part := wire.Part{Parcel: 1, Size: event.MaxPicture, Data: make([]byte, wire.MaxPart)}
	for answered := true; part.Offset+wire.MaxPart < part.Size; b.time.Mono += 100 * time.Microsecond {
		if answered {
			b.Receive(b.time, l, wire.Encode(&wire.Offer{To: []event.PhoneID{b.self.Phone}, Bulk: true, Part: part}))
			part.Offset += wire.MaxPart
		}
		if b.find(l) == nil {
			t.Fatalf("it was cut off after %d bytes", part.Offset)
		}
		out, _ := b.Drain(b.time, Situation{})
		answered = false
		for _, send := range out.Send {
			_, isReply := must(wire.Decode(send.Data)).(*wire.Replies)
			answered = answered || isReply && send.Link == l
		}
	}
}

func FuzzMember(f *testing.F) {
	b := newBench()
	f.Add(wire.Encode(b.offer(idOf(b.secrets[2]), b.secrets[1])))
	f.Add(wire.Encode(&wire.Replies{Replies: []wire.Reply{{Member: 2, Holder: idOf(b.secrets[1])}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		b := newBench()
		l, _, _ := b.join(idOf(b.secrets[1]), b.secrets[1], binding)
		b.Receive(b.time, l, data)
		if b.say(l); len(b.cfg.Carried.IDs()) > 0 {
			t.Fatal("it carries what nobody signed")
		}
	})
}

func (*bench) Settled() event.Position { return event.Position{} }

func (*bench) Outside(event.Spans) (_ []event.Entry, _ event.Spans) { return }

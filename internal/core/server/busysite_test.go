package server_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// The drill's Ridgeback: wards of thirty open apps, each of which writes every three seconds. One phone in nine is slow.
const (
	wardPhones   = 30
	writeEvery   = 3 * time.Second
	busyTick     = 10 * time.Millisecond
	phoneTick    = 250 * time.Millisecond
	careInTen    = 4 // the other writes are notes, which no screen is showing
	dosesInTen   = 2
	meanTurnCost = 352 * time.Microsecond
	meanByteCost = 800 * time.Nanosecond
	framingBytes = 26
)

// A busySite is a site whose phones write, watch their wards and check doses, and whose air is priced as Wi-Fi's.
type busySite struct {
	*site
	dice      *rand.Rand
	air       map[string]time.Duration // by kind of message; a turn is shared among its messages
	count     map[string]int           // of each kind's messages
	played    time.Duration
	woken     map[server.Conn]bool
	writtenAt map[event.ID]time.Duration
	forms     []form
	shown     int          // how many posts have reached screens
	lost      wire.Message // if set, the server's messages of this kind never arrive
	// The longest waits.
	seen, answered, safe time.Duration
}

type form struct {
	on    *phone.Phone
	asked *wire.Confirm
	at    time.Duration
}

func wardTopics(e *event.Event) []post.Topic {
	return []post.Topic{post.NewTopic(post.Chart, e.Kind+e.Entities[0].Key[:1])}
}

func newBusySite(t *testing.T, wards int) *busySite {
	s := newSite(t, server.Config{Topics: wardTopics})
	for n := range wards * wardPhones {
		s.enrol(phone.Config{SyncPeriod: time.Hour})
		view := s.phones[n].Mesh().View()
		view.Topics = wardTopics
		view.Subscribe(live.Subscription{Topics: []post.Topic{post.NewTopic(post.Chart, fmt.Sprint("care", n/wardPhones))}})
	}
	s.run(200 * time.Millisecond)
	b := &busySite{site: s, dice: rand.New(rand.NewPCG(1, 2)), woken: map[server.Conn]bool{}, writtenAt: map[event.ID]time.Duration{}}
	b.play(3 * time.Second)
	return b
}

// play measures afresh.
func (b *busySite) play(d time.Duration) {
	b.air, b.count, b.played = map[string]time.Duration{}, map[string]int{}, d
	b.shown, b.seen, b.answered, b.safe = 0, 0, 0, 0
	for range d / busyTick {
		for n := range b.phones {
			if b.dice.Int64N(int64(writeEvery/busyTick)) == 0 {
				b.work(n)
			}
		}
		b.tick()
	}
}

func (b *busySite) work(n int) {
	kind, draw := "note", b.dice.IntN(10)
	if draw < careInTen {
		kind = "care"
	}
	b.writeOn(n, kind)
	if draw < dosesInTen {
		b.ask(n)
	}
}

func (b *busySite) writeOn(n int, kind string) event.ID {
	id := must(b.phones[n].Write(b.now, event.Write{
		Kind: kind, Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint(n/wardPhones, "-", b.dice.IntN(80))}},
		Body: fmt.Appendf(nil, `{"by":"nurse %d","drug":"cefazolin","dose":%d,"unit":"mg","route":"iv","order":"%x"}`, n, b.dice.IntN(900), b.dice.Uint64()),
	}))
	b.writtenAt[id], b.woken[server.Conn(n+1)] = b.now.Mono, true
	return id
}

// ask opens a dose's form, which asks every phone of the ward.
func (b *busySite) ask(n int) *wire.Confirm {
	ward := n / wardPhones
	m := &wire.Confirm{Nonce: b.dice.Uint64(), Topics: []post.Topic{post.NewTopic(post.Chart, fmt.Sprint("care", ward)), post.NewTopic(post.Chart, "doses")}}
	for _, p := range b.phones[ward*wardPhones:][:wardPhones] {
		m.Phones = append(m.Phones, p.Status().Self.Phone)
	}
	b.phones[n].Confirm(b.now, m)
	b.forms, b.woken[server.Conn(n+1)] = append(b.forms, form{b.phones[n], m, b.now.Mono}), true
	return m
}

func (b *busySite) tick() {
	b.now.Mono, b.now.Wall = b.now.Mono+busyTick, b.now.Wall+busyTick.Milliseconds()
	b.server.Tick(b.now)
	for n, p := range b.phones {
		if time.Duration(n)%(phoneTick/busyTick) == b.now.Mono%phoneTick/busyTick {
			p.Tick(b.now)
			b.woken[server.Conn(n+1)] = true
		}
	}
	for b.drainPhones(); b.drainServer(); {
		b.drainPhones()
	}
	b.forms = slices.DeleteFunc(b.forms, func(f form) bool {
		b.answered = max(b.answered, b.now.Mono-f.at)
		so := f.on.Confirm(b.now, f.asked)
		return so.Relayed && len(so.Awaited) == 0
	})
}

func (b *busySite) drainPhones() {
	for conn := range b.last + 1 {
		p := b.conns[conn]
		if p == nil || !b.woken[conn] {
			continue
		}
		out := p.Drain(b.now)
		if out.Hangup != nil {
			b.t.Fatal(out.Hangup)
		}
		for _, e := range p.Mesh().View().TakeArrived() {
			b.shown++
			b.seen = max(b.seen, b.now.Mono-b.writtenAt[e.ID])
		}
		for _, n := range out.Notices {
			if b.told[n.ID] = n.State; n.State == event.Safe {
				b.safe = max(b.safe, b.now.Mono-b.writtenAt[n.ID])
			}
		}
		b.charge("up", out.Send)
		for _, data := range out.Send {
			b.server.Receive(b.now, conn, data)
		}
	}
	clear(b.woken)
}

func (b *busySite) drainServer() (busy bool) {
	out := b.server.Drain(b.now)
	early, late := map[server.Conn][][]byte{}, map[server.Conn][][]byte{}
	for i, send := range slices.Concat(out.Urgent, out.Durable) {
		turn := late
		if i < len(out.Urgent) && send.MayWait == 0 {
			turn = early
		}
		turn[send.Conn] = append(turn[send.Conn], send.Data)
		if p := b.conns[send.Conn]; p != nil && (b.lost == nil || send.Data[0] != wire.Encode(b.lost)[0]) {
			p.Receive(b.now, send.Data)
			b.woken[send.Conn] = true
		}
	}
	for conn := range b.woken {
		b.charge("down", early[conn])
		b.charge("down", late[conn])
	}
	for _, job := range out.Jobs {
		job()()
	}
	return len(b.woken)+len(out.Jobs) > 0
}

func (b *busySite) charge(way string, turn [][]byte) {
	for _, data := range turn {
		kind := strings.TrimPrefix(fmt.Sprintf("%T %s", wire.Blank(data[0]), way), "*wire.")
		b.air[kind] += meanTurnCost/time.Duration(len(turn)) + time.Duration(len(data)+framingBytes)*meanByteCost
		b.count[kind]++
	}
}

// points is the hundredths of the air that some kinds took, or that all did.
func (b *busySite) points(kinds ...string) (points float64) {
	for kind, air := range b.air {
		if len(kinds) == 0 || slices.Contains(kinds, kind) {
			points += 100 * air.Seconds() / b.played.Seconds()
		}
	}
	return points
}

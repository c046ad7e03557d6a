package server

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/stamping/sequencer"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
	"lifeboat/internal/storage/store/storetest"
)

// A crowd is a stamping server whose phones are only sessions. They never answer, and thousands cost next to nothing.
type crowd struct {
	*Server
	t       testing.TB
	phones  []*session
	stamped uint32
}

func newCrowd(t testing.TB, phones int) *crowd {
	random := rand.NewChaCha8([32]byte{1})
	root, err := trust.NewSecret(random)
	storetest.Must(t, err)
	identity, err := trust.NewServer(root, "test", 0, random)
	storetest.Must(t, err)
	s, err := Open(memstore.New(), memstore.NewFileCache(), Config{Identity: identity, New: true, Random: random}, clock.Now{Wall: 1.8e12, Mono: time.Second})
	storetest.Must(t, err)
	c := &crowd{Server: s, t: t}
	for n := range phones {
		id := event.PhoneID(n + 1)
		phone := &session{Conn: Conn(id), Client: s.clients.Phone(roster.Member{Line: id, Phone: id}), RosterSent: s.roster.Vector()}
		phone.Fenced, phone.Client.Counted, phone.Client.Session = true, true, phone
		phone.Peer = s.air.transfers.Join(s.now.Mono, phone, &phone.Client.Link, false, 0)
		phone.Client.Space.Free = 16 << 20
		s.sessions[phone.Conn], c.phones = phone, append(c.phones, phone)
	}
	return c
}

func (c *crowd) notes(author event.PhoneID, n int) (events []event.Event) {
	for range n {
		c.stamped++
		id := event.ID{Phone: author, Boot: 1, Counter: c.stamped}
		events = append(events, event.Event{ID: id, Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`)})
	}
	return events
}

// stamp adds entries that no phone has, and that are owed no receipt.
func (c *crowd) stamp(n int) {
	for _, e := range c.notes(0, n) {
		c.place(e)
	}
	c.Commit()
}

// write stamps a live write from each of some phones.
func (c *crowd) write(phones ...*session) {
	for _, phone := range phones {
		c.stampBatch(&sequencer.Batch{From: phone, Events: c.notes(phone.Client.Member.Phone, 1), Faults: []error{nil}})
	}
	c.Commit()
}

// declare has some phones each wait with an outbox of so many writes.
func (c *crowd) declare(writes int, phones ...*session) {
	for _, phone := range phones {
		c.writes.outboxes.Declare(phone, &wire.Report{Local: writes}, nil, false)
		c.writes.outboxes.Want(phone, false) // even if it has none
	}
}

// occupy queues for some phones a message that is larger than the window.
func (c *crowd) occupy(lane delivery.Lane, phones ...*session) {
	for _, phone := range phones {
		c.air.lanes.Add(phone, lane, delivery.Ready(&wire.Chunk{Data: make([]byte, 200_000)}))
	}
}

// sent takes the server's output, and returns the messages of one type.
func sent[M wire.Message](c *crowd) (messages []M) {
	for _, send := range append(c.out.Urgent, c.out.Durable...) {
		decoded, err := wire.Decode(send.Data)
		storetest.Must(c.t, err)
		if m, ok := decoded.(M); ok {
			messages = append(messages, m)
		}
	}
	c.out = Output{}
	return messages
}

package replication

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

// A crowd is a replicator whose phones never answer. It is its own lanes' host.
type crowd struct {
	*Replicator
	receipts *Receipts
	t        testing.TB
	phones   []*clients.Session
	stamped  uint32
	out      []wire.Message
}

func newCrowd(t testing.TB, phones int) *crowd {
	h := historytest.New(t)
	h.Ledger.OpenTerm(event.NewTerm(2, 0).WithPageSize(16384))
	now := sitetime.NewClock(clock.Now{Mono: time.Second}, 0)
	table := clients.NewTable(h.Roster, false)
	transfers := transfer.New(nil)
	c := &crowd{t: t}
	lanes := delivery.NewLanes(c, now, transfers, h.History, 2)
	c.Replicator = New(now, h.History, table, lanes, delivery.NewSealer(h.History, table, h.Signer().Secret), transfers)
	c.receipts = NewReceipts(c.Replicator)
	for n := range event.PhoneID(phones) {
		phone := &clients.Session{Client: table.Phone(roster.Member{Line: n + 1, Phone: n + 1}), Fenced: true}
		phone.Client.Session = phone
		phone.Client.Counted = true
		phone.Client.Space.Free = 16 << 20
		c.phones = append(c.phones, phone)
	}
	return c
}

func (c *crowd) Prepare(*clients.Session)             {}
func (c *crowd) Failed(_ *clients.Session, err error) { c.t.Error(err) }

func (c *crowd) Send(_ *clients.Session, data []byte) {
	m, err := wire.Decode(data)
	storetest.Must(c.t, err)
	c.out = append(c.out, m)
}

// stamp adds entries that no phone has, and that are owed no receipt.
func (c *crowd) stamp(n int) (stamped event.Spans) {
	for range n {
		c.stamped++
		e := event.Event{ID: event.ID{Boot: 1, Counter: c.stamped}, Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte(`{}`)}
		stamped = stamped.Extend(c.history.Ledger.Stamp(e, 0, false).Span())
	}
	c.history.Committed(stamped)
	c.Committed(stamped)
	return stamped
}

// write stamps a live write from each of some phones.
func (c *crowd) write(phones ...*clients.Session) {
	for _, phone := range phones {
		at := c.stamp(1)
		c.receipts.Owe(phone, at, at)
	}
}

// sent empties the prompt lane, and counts the messages of one type.
func sent[M wire.Message](c *crowd) (n int) {
	c.out = nil
	for len(c.lanes.Waiting(delivery.Prompt)) > 0 {
		for _, job := range c.lanes.Start(delivery.Prompt, false) {
			c.lanes.Finish(job())
		}
	}
	for _, m := range c.out {
		if _, ok := m.(M); ok {
			n++
		}
	}
	return n
}

func noShares(event.Spans) event.Spans { return nil }

func TestAWriteIsSafeOnlyOnceThreeKeepersHaveConfirmedIt(t *testing.T) {
	c := newCrowd(t, 5)
	written := c.stamp(1)
	c.SpreadCopies(Round{})
	keepers := slices.Clone(c.lanes.Waiting(delivery.Express))
	if len(keepers) != event.SafeCopies {
		t.Fatalf("%d keepers were sent it", len(keepers))
	}
	for i, keeper := range keepers {
		c.Recount()
		if len(c.Count(noShares)) > 0 {
			t.Fatalf("it is safe on %d phones", i)
		}
		c.Acknowledged(keeper, &wire.Ack{Runs: []wire.Held{{Span: written, Parts: run.Whole, Kept: true}}})
	}
	if safe := c.Count(noShares); !slices.Equal(safe, written) {
		t.Errorf("%v is safe", safe)
	}
}

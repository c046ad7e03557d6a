package outboxes

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

func TestTheAwaitedOutboxComesFirstAndItsPhoneIsHeardAfterItsLastBatch(t *testing.T) {
	b := New(sitetime.NewClock(clock.Now{Mono: time.Minute}, 0), historytest.New(t).History, 0)
	declare := func(m *wire.Report) *clients.Session {
		c := &clients.Session{Client: &clients.Client{Counted: true}, Fenced: true}
		b.Declare(c, m, nil, false)
		return c
	}
	short := declare(&wire.Report{Local: 100})
	awaited := declare(&wire.Report{Local: 3000, Recent: []int64{50}})
	turn := Turn{Kind: transfer.Outboxes, OnMedium: func(*clients.Client) bool { return true }}
	for i, batch := range []struct {
		from   *clients.Session
		writes int
		more   bool
	}{{awaited, 2000, true}, {awaited, 1000, false}, {short, 100, false}} {
		if b.Next(turn) != batch.from || !b.Coming() {
			t.Fatalf("batch %d is not asked of the right phone, or not waited for", i)
		}
		b.Start(batch.from, false)
		b.Took(batch.from, make([]event.Event, batch.writes), batch.more)
		if batch.from.Client.Heard == batch.more {
			t.Errorf("after batch %d, its phone is heard: %v", i, batch.from.Client.Heard)
		}
	}
	if b.Coming() || b.Next(turn) != nil {
		t.Error("an outbox is still waited for")
	}
}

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

func TestAnOutboxWaitsOnlyForTheStampsThatCouldBeItsOwn(t *testing.T) {
	unnamed := event.Spans{{Term: event.NewTerm(1, 0), From: 900, To: 900}}
	for name, c := range map[string]struct {
		resent           int
		stamped          event.Spans
		endComing, waits bool
	}{
		"nothing was sent":                    {endComing: true},
		"a few were, and the end is coming":   {resent: 3, endComing: true, waits: true},
		"a few were, and the end is in":       {resent: 3},
		"a backlog was":                       {resent: 300, waits: true},
		"one has a stamp that is yet to come": {stamped: unnamed, waits: true},
	} {
		b := New(sitetime.NewClock(clock.Now{Mono: time.Minute}, 0), historytest.New(t).History, 0)
		b.Declare(&clients.Session{Client: &clients.Client{}, Fenced: true}, &wire.Report{Local: 400, Resent: c.resent}, c.stamped, false)
		turn := Turn{
			Kind: transfer.Outboxes, OnMedium: func(*clients.Client) bool { return true },
			TailComing: func() bool { return true }, EndComing: func() bool { return c.endComing },
		}
		if waits := b.Next(turn) == nil; waits != c.waits {
			t.Errorf("%s: the outbox waits: %t", name, waits)
		}
	}
}

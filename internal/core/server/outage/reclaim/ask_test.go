package reclaim

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/stamping/outboxes"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

var nothingComing = outboxes.Turn{HistoryComing: func() bool { return false }}

func backlogOf(author event.PhoneID) stretch.Range {
	return stretch.Range{Phone: author, Boot: 1, From: 1, To: askWrites}
}

func newBooks(t *testing.T) *Books {
	return New(sitetime.NewClock(clock.Now{Mono: time.Minute}, 0), historytest.New(t).History)
}

// addCrew connects three holders that all carry the same backlogs.
func addCrew(t *testing.T, b *Books, backlogs ...stretch.Range) {
	t.Helper()
	for range event.SafeCopies {
		holder := &clients.Session{Client: &clients.Client{}, Fenced: true}
		if err := b.Listed(holder, &wire.Carrying{IDs: stretch.RangesOf(backlogs...)}, false); err != nil {
			t.Fatal(err)
		}
	}
	b.index()
}

func TestAnAwaitedBacklogDoesNotWaitForAnotherCrewToFinish(t *testing.T) {
	b := newBooks(t)
	addCrew(t, b, backlogOf(1), backlogOf(2))
	addCrew(t, b, backlogOf(3))
	for author := range event.PhoneID(3) {
		b.Expect(outboxes.Head{IDs: backlogOf(author + 1), Since: b.now()})
	}
	if first := b.Next(nothingComing); first == nil || first.IDs[0] != backlogOf(1) {
		t.Fatalf("the first ask is %+v", first)
	}
	b.Expect(outboxes.Head{IDs: backlogOf(3), Since: b.now(), Awaited: b.now()})
	if next := b.Next(nothingComing); next == nil || next.IDs[0] != backlogOf(3) || !next.Awaited {
		t.Errorf("the next ask is %+v", next)
	}
}

func TestABundleIsTakenFromASlowHolderOnlyIfAllAreSlow(t *testing.T) {
	b := newBooks(t)
	addCrew(t, b, backlogOf(1))
	b.Expect(outboxes.Head{IDs: backlogOf(1), Since: b.now()})
	for left := event.SafeCopies - 1; left >= 0; left-- {
		ask := b.Next(nothingComing)
		if ask == nil || ask.From.Client.Slow() {
			t.Fatalf("with %d other holders untried, the ask is %+v", left, ask)
		}
		ask.From.Client.Slowness = 10
		if quicker := b.QuickerHolderHas(ask); quicker != (left > 0) {
			t.Errorf("with %d holders untried, a quicker one is expected: %t", left, quicker)
		}
		b.Reset(ask.From)
	}
}

package gauge_test

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

func TestAnOutagesWritesHaveSpreadOnlyOnceAWardHasEach(t *testing.T) {
	book := logbook.New(1)
	first, second := write(book, 1, 50, false), write(book, 2, 60, false)
	write(book, 3, 70, false) // is on no awake phone
	g := gauge.New(book, 100, []gauge.Phone{{Awake: true, Held: holding(10, first, second)}})
	g.Begin(gauge.Reading{T: 100})
	if g.OutageBacklog(0) != nil {
		t.Error("the backlog is given before the server has it")
	}
	stamps := event.Spans{{Term: fresh, From: 1, To: 2}}
	book.Told(101, []phone.Notice{
		{ID: first, State: event.Safe, Position: stamps[0].First()}, {ID: second, State: event.Safe, Position: stamps[0].Last()},
	})
	g.Observe(gauge.Reading{T: 102, Term: fresh, Held: upTo(10).Union(stamps), Essential: upTo(10).Union(stamps)})
	backlog := g.OutageBacklog(0)
	hasFirst := pool.Holding{Bodies: event.Spans{stamps[0].First().Span()}}
	carriesSecond := pool.Holding{Carried: stretch.RangesOf(stretch.Only(second))}
	if backlog.HeldBy([]pool.Holding{hasFirst, {Index: stamps}}) {
		t.Error("a ward that can only name a write passes for one that holds it")
	}
	if !backlog.HeldBy([]pool.Holding{hasFirst, carriesSecond}) {
		t.Error("a ward that has one write in a run, and carries the other, does not pass")
	}
}

package gauge_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

var inCare = event.Entity{Type: "patient", Key: "in care"}

// ward has one patient in care, whose chart is in use up to position 3, and one who has left.
func ward() (g *gauge.Gauge, chart map[event.ID]bool) {
	chart = map[event.ID]bool{}
	book, left := logbook.New(1), event.Entity{Type: "patient", Key: "left"}
	for i, w := range []struct {
		patient event.Entity
		kind    string
		due     float64
	}{
		{inCare, "register", -90_000}, {left, "register", -80_000}, {inCare, "vitals", -60},
		{inCare, "vitals", -70_000}, {left, "discharge", -30}, {inCare, "vitals", -10}, // no awake phone has the last
	} {
		id, at := event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}, event.Position{Term: old, Seq: uint32(i + 1)}
		book.Wrote(workload.Event{Line: i + 1, T: w.due, Write: event.Write{Entities: []event.Entity{w.patient}, Kind: w.kind}}, id, nil, false)
		book.Told(w.due, []phone.Notice{{ID: id, State: event.Safe, Position: at}})
		if w.patient == inCare && i < 3 {
			chart[id] = true
		}
	}
	g = gauge.New(book, 0, []gauge.Phone{{Awake: true, Held: holding(5)}})
	g.Begin(gauge.Reading{})
	return g, chart
}

func wantChartsAt(t *testing.T, g *gauge.Gauge, want float64) {
	t.Helper()
	if got := g.Result(100).ChartsInUseS; got == nil || *got != want {
		t.Errorf("the charts were back at %v, want %v", got, want)
	}
}

func TestChartsInUseNeedOnlyTheEssentialsAndLastHoursOfPatientsInCare(t *testing.T) {
	g, chart := ward()
	if sample, others := g.ChartsToRead(); len(sample) != 1 || sample[0] != inCare || len(others) != 0 {
		t.Errorf("the charts to read are %v and %v", sample, others)
	}
	g.ChartRead(inCare, chart, 2.6)
	wantChartsAt(t, g, 2.6)
}

func TestAChartThatIsHeldButNotShownDoesNotCount(t *testing.T) {
	g, chart := ward()
	g.Observe(gauge.Reading{T: 1, Essential: upTo(5), Held: upTo(5)})
	g.ChartRead(inCare, map[event.ID]bool{{Phone: 1, Boot: 1, Counter: 1}: true}, 1.6)
	if got := g.Result(100).ChartsInUseS; got != nil {
		t.Errorf("the charts were back at %v, and no read has given them", *got)
	}
	g.ChartRead(inCare, chart, 3)
	wantChartsAt(t, g, 3)
}

func TestAChartOutsideTheSampleCountsOnlyIfItWasFoundLacking(t *testing.T) {
	book, all := logbook.New(1), map[event.ID]bool{}
	for i := range 100 {
		id := event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}
		write := event.Write{Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint(i)}}, Kind: "register"}
		book.Wrote(workload.Event{Line: i + 1, T: float64(i - 200), Write: write}, id, nil, false)
		book.Told(-1, []phone.Notice{{ID: id, State: event.Safe, Position: event.Position{Term: old, Seq: id.Counter}}})
		all[id] = true
	}
	g := gauge.New(book, 0, []gauge.Phone{{Awake: true, Held: holding(100)}})
	g.Begin(gauge.Reading{})
	sample, others := g.ChartsToRead()
	for _, entity := range sample {
		g.ChartRead(entity, all, 2)
	}
	g.ChartRead(others[0], all, 3)
	wantChartsAt(t, g, 2)
	g.ChartRead(others[1], nil, 4)
	g.ChartRead(others[1], all, 5)
	wantChartsAt(t, g, 5)
}

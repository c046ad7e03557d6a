package gauge_test

import (
	"testing"

	"lifeboat/internal/drill/gauge"
	"lifeboat/internal/drill/logbook"
	"lifeboat/internal/drill/workload"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
)

var inCare = event.Entity{Type: "patient", Key: "in care"}

// ward has one patient in care, whose chart is in use up to position 3, and one who has left.
func ward() (g *gauge.Gauge, chart []event.Entry) {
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
			chart = append(chart, event.Entry{Event: event.Event{ID: id, Body: []byte("{}")}})
		}
	}
	g = gauge.New(book, 0, []gauge.Phone{{Awake: true, Held: holding(5)}})
	g.Begin(gauge.Reading{})
	return g, chart
}

func wantChartsAt(t *testing.T, g *gauge.Gauge, want float64) {
	t.Helper()
	got := g.Result(100).ChartsInUseS
	if _, more := g.ChartToRead(); more || got == nil || *got != want {
		t.Errorf("the charts were back at %v, with more to read: %t; want %v", got, more, want)
	}
}

func TestChartsInUseNeedOnlyTheEssentialsAndLastHoursOfPatientsInCare(t *testing.T) {
	g, chart := ward()
	g.Observe(gauge.Reading{T: 1, Essential: upTo(5)})
	g.Observe(gauge.Reading{T: 2, Essential: upTo(5), Held: upTo(3)})
	g.ChartRead(inCare, chart, 2.5, 2.6)
	wantChartsAt(t, g, 2)
}

func TestAChartThatCanBeReadSoonerCountsSooner(t *testing.T) {
	g, chart := ward()
	g.ChartRead(inCare, chart[:1], 0.4, 0.5)
	g.ChartRead(inCare, chart, 0.9, 1)
	g.Observe(gauge.Reading{T: 2, Essential: upTo(5), Held: upTo(5)})
	wantChartsAt(t, g, 1)
}

func TestAChartThatIsHeldButNotShownDoesNotCount(t *testing.T) {
	g, chart := ward()
	g.Observe(gauge.Reading{T: 1, Essential: upTo(5), Held: upTo(5)})
	g.ChartRead(inCare, chart[:1], 1.5, 1.6)
	g.Observe(gauge.Reading{T: 2, Essential: upTo(5), Held: upTo(5)})
	g.ChartRead(inCare, chart, 2.9, 3)
	wantChartsAt(t, g, 3)
}

package gauge

import (
	"cmp"
	"slices"

	"lifeboat/internal/drill/logbook"
	"lifeboat/internal/event"
)

// confirmedCharts is how many charts are read to confirm that the server can show what it says that it holds.
// They are the last that it claimed, which decide the figure. Reading all would slow the rebuild that is being timed.
const confirmedCharts = 32

// A chart is that of a patient in care. It is back from the moment that the server holds the positions of all its
// wanted writes, or that a read gives them, as it may sooner from a snapshot.
type chart struct {
	entity    event.Entity
	wanted    []event.ID // its essential writes, and those of the last four hours
	unclaimed []event.ID // those of them that the server has yet to say that it holds
	backAt    float64
	read      bool // a read has given all that is wanted
	refuted   bool // a read lacked something that the server had claimed, so only a read can bring it back
}

func chartsInUse(book *logbook.Book, t float64) (charts []*chart) {
	for entity, wanted := range book.InCare(t - recentS) {
		charts = append(charts, &chart{entity: entity, wanted: wanted, unclaimed: wanted, backAt: logbook.Never})
	}
	// The longest come first, as they are the likeliest to lack something.
	slices.SortFunc(charts, func(a, b *chart) int { return cmp.Compare(len(b.wanted), len(a.wanted)) })
	return charts
}

// due reports whether the awake phones held a write, so that the server must come to show it.
func (g *Gauge) due(id event.ID, w logbook.Write) bool {
	held := g.awake.yield
	return !w.SetAside && (g.awake.outboxes[id] || held.Bodies.Has(w.Position) || w.Essential && held.Essential.Has(w.Position))
}

// claimCharts notes the charts whose positions a reading covers.
func (g *Gauge) claimCharts(r Reading) {
	for _, c := range g.charts {
		c.unclaimed = strike(c.unclaimed, func(id event.ID) bool {
			w, _ := g.book.Find(id)
			return !g.due(id, w) || r.Held.Has(w.Position) || w.Essential && r.Essential.Has(w.Position)
		})
		if len(c.unclaimed) == 0 && !c.refuted {
			c.backAt = min(c.backAt, r.T)
		}
	}
}

// ChartToRead names the chart that should be read next. It is false once the charts in use are known to be back.
func (g *Gauge) ChartToRead() (event.Entity, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var latest *chart
	confirmed, doubted := 0, false
	for _, c := range g.charts {
		doubted = doubted || c.refuted
		if !c.read && (latest == nil || c.backAt > latest.backAt) {
			latest = c
		}
	}
	if latest == nil {
		return event.Entity{}, false
	}
	for _, c := range g.charts {
		if c.read && c.backAt >= latest.backAt {
			confirmed++
		}
	}
	return latest.entity, doubted || confirmed < confirmedCharts
}

// ChartRead takes what a read of a chart gave, between two times, and reports whether that was all that is wanted.
func (g *Gauge) ChartRead(entity event.Entity, entries []event.Entry, asked, answered float64) bool {
	shown := make(map[event.ID]bool, len(entries))
	for i := range entries {
		if entries[i].Body != nil {
			shown[entries[i].ID] = true
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.charts[slices.IndexFunc(g.charts, func(c *chart) bool { return c.entity == entity })]
	c.read = !slices.ContainsFunc(c.wanted, func(id event.ID) bool {
		w, _ := g.book.Find(id)
		return !shown[id] && g.due(id, w)
	})
	if c.read {
		c.backAt = min(c.backAt, answered)
	} else if c.backAt <= asked {
		c.refuted = true
		c.backAt = logbook.Never
	}
	return c.read
}

// chartsBackAt is when the last chart in use was back.
func (g *Gauge) chartsBackAt() float64 {
	at := g.start.T
	for _, c := range g.charts {
		at = max(at, c.backAt)
	}
	return at
}

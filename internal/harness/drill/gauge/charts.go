package gauge

import (
	"cmp"
	"slices"

	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/model/event"
)

// The sample of charts that is read at once has so many of the oldest and of the longest, and twice as many of any kind.
// To read all at once would slow the rebuild that is being timed, and time the reading.
const sampledOfEach = 8

// A chart is that of a patient in care. It is back once a plain read has given all its wanted writes.
type chart struct {
	entity event.Entity
	wanted []event.ID // its essential writes, and those of the last four hours
	began  float64    // when the first of those was due
	counts bool       // it is in the sample, or a read of it has failed
	backAt float64
}

func chartsInUse(book *logbook.Book, t float64) (charts []*chart) {
	for entity, wanted := range book.InCare(t - recentS) {
		c := &chart{entity: entity, wanted: wanted, began: logbook.Never, backAt: logbook.Never}
		for _, id := range wanted {
			w, _ := book.Find(id)
			c.began = min(c.began, w.Due)
		}
		charts = append(charts, c)
	}
	slices.SortFunc(charts, func(a, b *chart) int {
		return cmp.Or(cmp.Compare(len(b.wanted), len(a.wanted)), cmp.Compare(a.entity.Key, b.entity.Key))
	})
	for i, c := range charts {
		c.counts = i < sampledOfEach
	}
	slices.SortStableFunc(charts, func(a, b *chart) int { return cmp.Compare(a.began, b.began) })
	every := max(1, len(charts)/(2*sampledOfEach))
	for i, c := range charts {
		c.counts = c.counts || i < sampledOfEach || i%every == 0
	}
	return charts
}

// due reports whether the awake phones held a write, so that the server must come to show it.
func (g *Gauge) due(id event.ID, w logbook.Write) bool {
	held := g.awake.yield
	return !w.SetAside && (g.awake.outboxes[id] || held.Bodies.Has(w.Position) || w.Essential && held.Essential.Has(w.Position))
}

// ChartsToRead is the charts in use, the oldest first. The sample decides the figure, unless one of the others is
// found lacking when it is read afterwards.
func (g *Gauge) ChartsToRead() (sample, others []event.Entity) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.charts {
		if c.counts {
			sample = append(sample, c.entity)
		} else {
			others = append(others, c.entity)
		}
	}
	return sample, others
}

// ChartRead takes the events that a read of a chart showed, and reports whether that was all that is wanted.
// A read that was refused showed none.
func (g *Gauge) ChartRead(entity event.Entity, shown map[event.ID]bool, answered float64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.charts[slices.IndexFunc(g.charts, func(c *chart) bool { return c.entity == entity })]
	lacks := slices.ContainsFunc(c.wanted, func(id event.ID) bool {
		w, _ := g.book.Find(id)
		return !shown[id] && g.due(id, w)
	})
	if lacks {
		c.counts = true
	} else {
		c.backAt = min(c.backAt, answered)
	}
	return !lacks
}

// chartsBackAt is when the last chart in use was back.
func (g *Gauge) chartsBackAt() float64 {
	at := g.start.T
	for _, c := range g.charts {
		if c.counts {
			at = max(at, c.backAt)
		}
	}
	return at
}

package chartcache

import (
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// listedInFull is a cache that has all of one chart, which the list gives to another ward.
func listedInFull(st *memstore.Store) *Cache {
	c := open(st)
	read(c, pages()...)
	c.Adopt(&census.List{Lines: []census.Line{{Entity: ours, Wards: []string{"B"}, Tally: c.Filed(ours)}}}, 1, "A", 0)
	c.Save()
	return c
}

func cutToSummaries(c *Cache) {
	for range c.Tidy(0, func(event.Entity) Need { return Spare }) {
		continue
	}
}

func TestAnAnswerDoesNotCompleteAChartThatWasCutSinceItWasAskedFor(t *testing.T) {
	c := listedInFull(memstore.New())
	var answer phone.Chart
	answer.Entity, answer.Recent, answer.Tally = ours, mostRecent, c.Request(ours, c.Recent()).Have
	cutToSummaries(c)
	c.FileChart(answer, 0)
	if !c.Card(ours).Owed {
		t.Fatalf("it passes for complete with %d of %d entries", len(c.History(ours)), len(chartOf(ours)))
	}
	c.Request(ours, c.Recent())
	answer.Entries = chartOf(ours)
	c.FileChart(answer, 0)
	if c.Card(ours).Owed || c.Behind(ours) {
		t.Error("the next answer does not complete it")
	}
}

func TestAChartIsNotStoredCutUnderACardThatClaimsItAll(t *testing.T) {
	st := memstore.New()
	cutToSummaries(listedInFull(st))
	want(t, open(st), ours, chartOf(ours))
}

package chartcache

import (
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestASecondStampDoesNotReopenAnOrderThatASummaryOmitted(t *testing.T) {
	const written, listed, restamped = 1000, 2000, 3000 // in seconds
	chart := chartOf(away)[:3]
	for i := range chart {
		chart[i].Time, chart[i].Stamped = written*1000, written
	}
	chart[1].Kind, chart[1].Body = "drug_order", []byte(`{"drug":"gentamicin"}`)
	chart[2].Kind, chart[2].Body = "drug_order", []byte(`{"stop":"`+chart[1].ID.String()+`"}`)
	again := chart[1]
	again.Position, again.Counts, again.Stamped = event.Position{Term: event.NewTerm(2, 0).WithPageSize(pageSize), Seq: 1}, []uint32{1}, restamped

	c := open(memstore.New())
	summarise := func(all []event.Entry) {
		answer := phone.Chart{Entries: chart[:1]}
		answer.Entity, answer.Tally = away, census.TallyOf(away, all)
		c.FileChart(answer, 0)
	}
	c.asOf = listed * 1000
	summarise(chart)
	if c.MayShowEndedOrder(away) {
		t.Error("the summary alone is in doubt")
	}
	it := runstore.Item{Key: "again", Span: again.Position.Span(), Parts: run.Whole}
	c.FileItem(it, []event.Entry{again}, 0, func(*event.Entry, int) bool { return false })
	if slices.ContainsFunc(c.History(away), isOrder) && !c.MayShowEndedOrder(away) {
		t.Error("the order is shown without its stop, and with no doubt")
	}
	summarise(append(slices.Clone(chart), again))
	if slices.ContainsFunc(c.History(away), isOrder) || c.MayShowEndedOrder(away) {
		t.Error("a summary that omits the second stamp too leaves the order shown, or in doubt")
	}
}

package charts

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
)

// EarlyReader is Reader for a reader who can be told that a chart has only what care needs: its essential entries, and
// all that were stamped since some time in Unix seconds. Such a chart has Early set, and has the snapshot's entries
// among its own. The source must have Care.
func (s Source) EarlyReader(entity event.Entity, thin event.Thinner, since int64) func() (Chart, error) {
	h := s.History
	read := s.judged(entity, h.Ledger.DecodedChart(entity, h.Stamped(), thin))
	j := earlyJudge{
		entity: entity, since: since, snapshot: s.Guide.Snapshot(), care: s.Care, old: s.stampedBefore(since),
		known: h.Ledger.Known(), extent: h.Extent, writtenOff: h.Roster.WrittenOff(), apart: h.NamedApart(),
	}
	return func() (Chart, error) {
		chart, err := read()
		if err != nil || !chart.Standing.Unsettled() || chart.Unplaced && chart.HeldBack == nil {
			return chart, err
		}
		return j.early(chart), nil
	}
}

// stampedBefore is the positions that are known to be older than a time. Terms can overlap, so each is judged by itself.
func (s Source) stampedBefore(since int64) event.Spans {
	snapshot := s.Guide.Snapshot()
	var old event.Spans
	for i, span := range snapshot.Covers {
		if end := snapshot.Ends[i]; end < since && !s.History.Backdated(span.Term, end) {
			old = old.Extend(span)
		}
	}
	var runs event.Spans
	for _, it := range slices.Backward(s.History.Runs.Items()) { // the last old run of a term speaks for all before it
		if it.Time < since && !runs.Has(it.Span.Last()) && !s.History.Backdated(it.Span.Term, it.Time) {
			runs = runs.Union(event.Spans{it.Span}.FromStart())
		}
	}
	return old.Union(runs)
}

// An earlyJudge is the site as it was when an early chart was asked for.
type earlyJudge struct {
	entity   event.Entity
	since    int64
	snapshot *directory.Snapshot
	care     census.Care

	old, known, extent, writtenOff, apart event.Spans
}

// early leaves Early unset if the chart may lack anything that care needs.
func (j earlyJudge) early(chart Chart) Chart {
	if HolesOf(chart.Entries).Len() < chart.Standing.Missing-chart.Absent {
		return chart // the thinner dropped some holes, which may be recent
	}
	early := Early{Since: time.Unix(j.since, 0).UTC()}
	entries := chart.Entries
	// An old page can come before the pages that link its authors' boots to later ones. Its entries are then held back, and
	// count here as not having come, so that a chart which the snapshot gave is not taken away again.
	unnamed, known := chart.Unnamed.Union(chart.hidden), j.known.Minus(chart.hidden)
	// An earlier release's snapshot may lack an essential entry. It lends only once its pages are lost, and makes no chart early.
	suits := j.snapshot.Suits(j.care)
	usable := suits || chart.Standing.State != report.Rebuilding
	if merged, lent, ok := j.snapshot.Lend(j.entity, entries, known, j.extent); ok && usable {
		entries = merged
		chart.Spared = true
		early.FromSnapshot = lent
		unnamed = unnamed.Minus(j.snapshot.Covers.Intersect(j.old))
	}
	if len(unnamed.Minus(j.writtenOff.Minus(chart.hidden))) > 0 {
		return chart
	}
	for i := range entries {
		switch e := &entries[i]; {
		case e.Body != nil || !census.Essential(j.care, e) && e.Stamped < j.since:
		case !e.Essential && j.apart.Has(e.Position) && j.care.Attachment(e.Kind):
			early.LargeMissing++
		default:
			return chart
		}
	}
	early.WrittenOff = len(unnamed) > 0
	if !chart.MayLack && chart.Standing.Missing == 0 {
		early.Since = time.Time{}
	}
	chart.Absent = max(0, chart.Absent-(len(entries)-len(chart.Entries))) // the snapshot has given some
	chart.Entries = entries
	chart.Standing.Missing = HolesOf(entries).Len() + chart.Absent
	if suits || len(chart.Unnamed.Minus(j.writtenOff)) == 0 {
		chart.Early = &early
	}
	return chart
}

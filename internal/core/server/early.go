package server

import (
	"cmp"
	"time"

	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/rollcall"
	"lifeboat/internal/model/event"
)

// defaultRecent is how far back a chart in use needs every record.
const defaultRecent = 4 * time.Hour

func (l library) Recent() int64 { return int64(cmp.Or(l.s.cfg.Recent, defaultRecent) / time.Second) }

// EarlyChart is ThinChart for a reader who can be told that. While the site is rebuilding or has gaps, a chart that
// has what care needs has Early set, and has the snapshot's entries among its own.
func (s *Server) EarlyChart(entity event.Entity, thin event.Thinner) func() (Chart, error) {
	site := s.standing()
	read := s.chartSource(site).Reader(entity, thin)
	if !site.Unsettled() || !s.heardThoseAwake() || s.cfg.Care == nil {
		return read
	}
	snapshot, known, extent, writtenOff := s.guide().Snapshot(), s.ledger.Known(), s.history.Extent, s.roster.WrittenOff()
	since := s.recentSince()
	old := s.stampedBefore(since)
	apart, care := s.history.NamedApart(), s.cfg.Care
	return func() (Chart, error) {
		chart, err := read()
		if err != nil || !chart.Standing.Unsettled() || chart.Unplaced {
			return chart, err
		}
		if charts.HolesOf(chart.Entries).Len() < chart.Standing.Missing {
			return chart, nil // the thinner dropped some holes, which may be recent
		}
		early := Early{Since: time.Unix(since, 0).UTC()}
		entries, unnamed := chart.Entries, chart.Unnamed
		if merged, lent, ok := snapshot.Lend(entity, entries, known, extent); ok {
			entries = merged
			chart.Spared = true
			early.FromSnapshot = lent
			unnamed = unnamed.Minus(snapshot.Covers.Intersect(old))
		}
		if len(unnamed.Minus(writtenOff)) > 0 {
			return chart, nil
		}
		for i := range entries {
			switch e := &entries[i]; {
			case e.Body != nil || !e.Essential && e.Stamped < since:
			case !e.Essential && apart.Has(e.Position) && care.Attachment(e.Kind):
				early.LargeMissing++
			default:
				return chart, nil
			}
		}
		early.WrittenOff = len(unnamed) > 0
		if !chart.MayLack && chart.Standing.Missing == 0 {
			early.Since = time.Time{}
		}
		chart.Entries = entries
		chart.Standing.Missing = charts.HolesOf(entries).Len()
		chart.Early = &early
		return chart, nil
	}
}

// heardThoseAwake does not wait for the roll call, which at night takes a whole sync period. An early chart claims
// nothing of the phones that are unheard.
func (s *Server) heardThoseAwake() bool {
	return s.chartGates.Early.Passes(s.terms.Open(), func() bool {
		return (s.roll.Over() || s.terms.Age() >= rollcall.StragglerGrace) && !s.outboxes.UnplacedComing()
	})
}

// recentSince is when the recent entries begin, in Unix seconds. It counts back from the last stamp of an earlier term,
// however long the site has been without a server.
func (s *Server) recentSince() int64 {
	var newest int64
	for _, page := range s.runStore.Pages() {
		stamped, _ := s.history.StampedAt(page)
		newest = max(newest, stamped)
	}
	return min(newest, s.clock.Wall()/1000) - library{s}.Recent()
}

// stampedBefore is the positions that are known to be older than a time. Terms can overlap, so each is judged by itself.
func (s *Server) stampedBefore(since int64) event.Spans {
	snapshot := s.guide().Snapshot()
	var old event.Spans
	for i, span := range snapshot.Covers {
		if snapshot.Ends[i] < since {
			old = old.Extend(span)
		}
	}
	var runs event.Spans
	for _, it := range s.runStore.Items() {
		if it.Time < since {
			runs = runs.Extend(it.Span)
		}
	}
	return old.Union(runs.FromStart())
}

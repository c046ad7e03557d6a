package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/charts"
	"lifeboat/internal/core/planner"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

const (
	// The pages that an opened chart lacks go first for this long. A reader that still waits asks again.
	awaitedFor = 3 * time.Second
	// One chart puts so many pages first at a time, and all of them so many, so that readers cannot reorder a whole rebuild.
	maxAwaitedByChart = 8
	maxAwaited        = 4 * maxAwaitedByChart
)

// awaiting is the pages that opened charts lack.
type awaiting map[event.Span]awaited

type awaited struct {
	level run.Parts
	until time.Duration
}

// Hurry has the pages that a chart lacks fetched ahead of others, because someone has opened it: whole, or only
// their essentials. A chart in the snapshot needs none of its old pages, unless it is still wanted once the others in
// use have theirs.
func (s *Server) Hurry(entity event.Entity, whole bool) {
	if !s.planner.Busy() {
		return
	}
	guide := s.guide()
	_, inSnapshot := guide.Snapshot().Charts[entity]
	if inSnapshot && !whole && (s.planner.Stage() <= planner.InUse || !s.heardEnough()) {
		return
	}
	level := run.Index | run.Essential
	if whole {
		level = run.Whole
	}
	pages := s.ledger.PagesOf(entity).Union(guide.Listed(charts.TagOf(s.cfg.Care, entity)))
	if s.awaiting == nil {
		s.awaiting = awaiting{}
	}
	maps.DeleteFunc(s.awaiting, func(_ event.Span, a awaited) bool { return a.until < s.now.Mono })
	left := maxAwaitedByChart
	for _, page := range slices.Backward(pages.Pages()) {
		if s.fetcher.Has(page, level).Covers(page) {
			s.ledger.Hurry(page)
			delete(s.awaiting, page)
			continue
		}
		old, waiting := s.awaiting[page]
		if left == 0 || !waiting && len(s.awaiting) >= maxAwaited {
			return
		}
		left--
		s.awaiting[page] = awaited{level: level | old.level, until: s.now.Mono + awaitedFor}
		if old.level != level|old.level {
			s.fetcher.Resurvey()
		}
	}
}

// hurryIfNeeded has the ledger take first a run that an opened chart needs, or the charts in use. Old pages' essentials
// can come as fast as the ledger takes them, and would keep it waiting until the last.
func (s *Server) hurryIfNeeded(it runstore.Item) {
	page := it.Span.Page()
	if page.Term != s.terms.Open() && (library{s}.Awaited(page) != 0 || !it.Parts.Has(run.Paged) || it.Time >= s.recentSince()) {
		s.ledger.Hurry(page)
	}
}

func (l library) Awaited(page event.Span) run.Parts {
	if a := l.s.awaiting[page]; a.until >= l.s.now.Mono {
		return a.level
	}
	return 0
}

func (l library) Spared() event.Spans { return l.s.guide().Snapshot().Covers }

package server

import (
	"iter"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/model/event"
)

// A Chart is one entity's history, with its own standing.
type Chart struct {
	Entries     []event.Entry // in history order; Body is nil where an entry is known to be missing
	Standing    Standing      // Missing counts this chart's holes alone
	Fingerprint event.Hash
	MayLack     bool          // missing entries that nothing names could be this entity's, or could change the order of its own
	Early       *Early        // set only by EarlyChart
	Spared      bool          // likewise: the snapshot stands in for its old pages, so it awaits only recent ones
	seconds     []event.Entry // later stamps of its events, which apply nothing
	unnamed     event.Spans   // the positions that nothing names and that could be this entity's
	unplaced    bool          // the order of some of its entries is not known
}

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
func (s *Server) Chart(entity event.Entity) func() (Chart, error) {
	return s.chartAt(entity, s.standing(), nil)
}

// ThinChart is Chart for a caller who needs only some of a long one. Its standing is still that of the whole.
func (s *Server) ThinChart(entity event.Entity, thin event.Thinner) func() (Chart, error) {
	return s.chartAt(entity, s.standing(), thin)
}

func (s *Server) chartAt(entity event.Entity, site Standing, thin event.Thinner) func() (Chart, error) {
	read, extent, writtenOff := s.ledger.Chart(entity, s.history.Extent, thin), s.history.Extent, s.roster.WrittenOff()
	narrow := s.narrower(entity)
	// While others' bodies are still coming, a chart that has all of its own is not held back.
	settled := s.heardEnough()
	return func() (Chart, error) {
		held, err := read()
		held.Doubtful = narrow(held.Doubtful)
		doubts := held.Unplaced
		chart := Chart{Entries: held.Entries, Standing: site, Fingerprint: held.Fingerprint, MayLack: len(held.Doubtful)+len(doubts) > 0, seconds: held.Seconds}
		chart.unnamed = held.Doubtful
		chart.unplaced = len(doubts) > 0
		holes := held.Holes
		if site.State == Rebuilding && len(doubts) > 0 {
			chart.Entries = without(held.Entries, doubts)
			holes = holes.Minus(doubts)
			held.Doubtful = extent // so it vouches for no position
		}
		chart.Standing.Missing = holes.Len()
		lacking := holes.Union(held.Doubtful)
		switch {
		case site.State == Rebuilding && (!settled || len(lacking) > 0):
		case len(lacking.Minus(writtenOff)) > 0:
			chart.Standing.State = Gaps
		default:
			chart.Standing.State = site.best
		}
		return chart, err
	}
}

// heardEnough reports whether the roll call has had its chance, and the outboxes that it brought have come.
func (s *Server) heardEnough() bool {
	return s.chartGates.complete.passes(s.term, func() bool { return s.rollCalled && !s.unplacedComing() })
}

// chartGates is whether enough phones have been heard to give charts early, and to give those that are complete.
type chartGates struct{ early, complete gate }

// A gate stays open for the rest of a term. Phones in pockets go on turning up with outboxes all through a long rebuild,
// and each would otherwise take every chart away again. Until its outbox is in, such a phone is listed as unheard.
type gate struct{ openIn event.Term }

func (g *gate) passes(term event.Term, opens func() bool) bool {
	if term != 0 && g.openIn != term && opens() {
		g.openIn = term
	}
	return term != 0 && g.openIn == term
}

// narrower returns a function, safe on any goroutine, that corrects by the directory which unnamed positions could be
// an entity's. A page that the directory lists stays in doubt even if the chart's counts clear it, since it may hold
// another spelling.
func (s *Server) narrower(entity event.Entity) func(doubtful event.Spans) event.Spans {
	guide, tag := s.guide(), s.tagOf(entity)
	extent, known := s.history.Extent, s.ledger.Known()
	return func(doubtful event.Spans) event.Spans {
		return doubtful.Minus(guide.Covered()).Union(guide.Listed(tag).Intersect(extent).Minus(known))
	}
}

func holesOf(entries []event.Entry) event.Spans {
	var holes []event.Span
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			holes = append(holes, e.Position.Span())
		}
	}
	return event.SpansOf(holes...)
}

// ChartWeight is how much memory a fold of the whole of a chart would need, so that a host can find the room first.
func (s *Server) ChartWeight(entity event.Entity) int64 { return s.ledger.ChartWeight(entity) }

// Charts reads every chart as it is now, on any goroutine, for a caller who takes the standing from elsewhere.
func (s *Server) Charts() event.ChartReader {
	s.commit()
	if s.holdingBack() {
		return s.ledger.View().PlacedCharts()
	}
	return s.ledger.View().Charts()
}

// Versions says where every chart has got to.
type Versions struct {
	charts ledger.Versions
	shared uint64
}

// Versions is cheap to take.
func (s *Server) Versions() Versions {
	return Versions{charts: s.ledger.Versions(), shared: s.sharedVersion()}
}

// Since gives the entities whose entries, or the order of them, may have changed since an earlier moment.
// If all is set, that is every entity, and any that it leaves out has no chart now.
func (v Versions) Since(earlier Versions) (changed iter.Seq[event.Entity], all bool) {
	if v.shared != earlier.shared {
		return v.charts.Since(ledger.Versions{}), true
	}
	return v.charts.Since(earlier.charts), false
}

// Entities is every entity with a chart, and a version that changes when the chart's entries or their order do.
func (s *Server) Entities() map[event.Entity]uint64 {
	versions, shared := s.ledger.Entities(), s.sharedVersion()
	for entity := range versions {
		versions[entity] += shared
	}
	return versions
}

// Version changes whenever any chart's entries do.
func (s *Server) Version() uint64 { return s.ledger.Version() + s.sharedVersion() }

// sharedVersion changes with whatever can alter a chart that has had no new entry.
func (s *Server) sharedVersion() uint64 {
	version := uint64(s.epoch)<<48 + s.ledger.Order().Revision
	if s.holdingBack() {
		version += 1 << 47
	}
	return version
}

package server

import (
	"slices"

	"lifeboat/internal/event"
	"lifeboat/internal/wire"
)

const (
	// A chart sent to a phone has its essential entries and this many of the newest others.
	maxChartEntries = 2000
	maxChartsQueued = 8
)

// A Chart is one entity's history, with its own standing.
type Chart struct {
	Entries     []event.Entry // in history order; Body is nil where an entry is known to be missing
	Standing    Standing      // Missing counts this chart's holes alone
	Fingerprint event.Hash
	MayLack     bool        // missing entries that nothing names could be this entity's, or could change the order of its own
	covered     event.Spans // it has every entry of the entity at these positions
}

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
func (s *Server) Chart(entity event.Entity) func() (Chart, error) {
	site, order := s.standing(), s.ledger.Order()
	read, extent, writtenOff := s.ledger.Chart(entity, s.extent), s.extent, s.roster.WrittenOff()
	// While others' bodies are still coming, a chart that has all of its own is not held back.
	settled := s.rollCalled && s.term != 0 && !s.outboxesComing()
	return func() (Chart, error) {
		held, err := read()
		doubts := order.Doubts(held.Entries)
		chart := Chart{Entries: held.Entries, Standing: site, Fingerprint: held.Fingerprint, MayLack: len(held.Doubtful)+len(doubts) > 0}
		if site.State == Rebuilding && len(doubts) > 0 {
			chart.Entries, held.Doubtful = without(held.Entries, doubts), extent // so it vouches for no position
		}
		holes := holesOf(chart.Entries)
		chart.Standing.Missing = holes.Len()
		lacking := holes.Union(held.Doubtful)
		chart.covered = extent.Minus(lacking).Minus(held.Unshown)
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

func holesOf(entries []event.Entry) event.Spans {
	var holes []event.Span
	for i := range entries {
		if e := &entries[i]; e.Body == nil {
			holes = append(holes, e.Position.Span())
		}
	}
	return event.SpansOf(holes...)
}

// Entries is Chart for a caller who needs only the entries, and takes the standing from elsewhere.
func (s *Server) Entries(entity event.Entity) func() ([]event.Entry, error) {
	s.commit()
	read, order := s.ledger.Entries(entity), s.ledger.Order()
	if !s.holdingBack() {
		return read
	}
	return func() ([]event.Entry, error) {
		entries, err := read()
		return without(entries, order.Doubts(entries)), err
	}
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

// A chartAsked is a request for a chart, and how the site stood then.
type chartAsked struct {
	entity event.Entity
	state  State
}

// onAskChart ignores a request whose answer is already on its way. The app asks again while it waits, and on a slow
// channel the repeats would crowd out the copies.
func (s *Server) onAskChart(c *session, m *wire.AskChart) {
	c.charts = c.charts[len(c.charts)-c.lanes[reading].undelivered():]
	if !c.fenced || len(c.charts) > maxChartsQueued {
		return
	}
	asked := chartAsked{m.Entity, s.stateNow()}
	if slices.Contains(c.charts, asked) {
		return
	}
	c.charts = append(c.charts, asked)
	read, asOf := s.Chart(m.Entity), s.present()
	s.deliver(c, reading, parcel{build: func() (wire.Message, error) {
		chart, err := read()
		entries, complete := abridge(chart.Entries)
		out := &wire.Chart{Entity: m.Entity, Standing: string(chart.Standing.Now()), MayLack: chart.MayLack || !complete, AsOf: asOf}
		if complete {
			out.Seen = chart.covered
		}
		out.Pack(entries)
		return out, err
	}})
}

// abridge keeps a chart within what a phone is sent, dropping the oldest entries and the essential ones last.
func abridge(all []event.Entry) (kept []event.Entry, complete bool) {
	const perEntry = 1 << 10 // bytes allowed for an entry apart from its body and names
	others, bytes := 0, 0
	for _, e := range slices.Backward(all) {
		size := perEntry + len(e.Body) + 2*event.MaxName*len(e.Entities)
		if !e.Essential && (others >= maxChartEntries || bytes+size > wire.MaxChart/2) || bytes+size > wire.MaxChart {
			continue
		}
		if kept, bytes = append(kept, e), bytes+size; !e.Essential {
			others++
		}
	}
	slices.Reverse(kept)
	return kept, len(kept) == len(all)
}

package server

import (
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/model/event"
)

// Chart returns a function, safe on any goroutine, that reads a chart as it is now.
func (s *Server) Chart(entity event.Entity) func() (Chart, error) { return s.ThinChart(entity, nil) }

// ThinChart is Chart for a caller who needs only some of a long one. Its standing is still that of the whole.
func (s *Server) ThinChart(entity event.Entity, thin event.Thinner) func() (Chart, error) {
	return s.chartSource(s.standing()).Reader(entity, thin)
}

// Standings judges every chart as it is now, for a caller who takes Charts in the same turn.
func (s *Server) Standings() charts.Standings { return s.chartSource(s.standing()).Standings() }

func (s *Server) chartSource(site Standing) charts.Source {
	return charts.Source{
		History: s.history, Site: site, Guide: s.guide(), Care: s.cfg.Care, Choices: s.reads.choices, HeardEnough: s.heardEnough(),
		Unsent: s.knownUnsent(site.State == Rebuilding),
	}
}

// heardEnough reports whether the roll call has had its chance, and the outboxes that it brought have come.
func (s *Server) heardEnough() bool {
	return s.cfg.Mirrored != nil || s.reads.chartGates.Complete.Passes(s.terms.Open(), func() bool { return s.roll.Over() && !s.unplacedComing() })
}

// holdingBack reports whether entries are kept out of charts and exports because their place is not known yet. That
// ends with the rebuild: the link that would place them may never come, and a record of care must not stay hidden.
func (s *Server) holdingBack() bool {
	return !s.cfg.Stopped && len(s.ledger.Order().Unplaced) > 0 && s.rebuilding()
}

// ChartWeigher returns a function that says how much memory a fold of the whole of a chart would need, so that a host can
// find the room first. It may read the disk, and is safe on any goroutine.
func (s *Server) ChartWeigher(entity event.Entity) func() int64 { return s.ledger.ChartWeigher(entity) }

// Charts reads every chart as it is now, on any goroutine, for a caller who takes the standing from elsewhere.
func (s *Server) Charts() event.ChartReader { return s.chartsOf(s.ledger.View()) }

func (s *Server) chartsOf(view *ledger.View) event.ChartReader {
	if s.holdingBack() {
		return view.PlacedCharts()
	}
	return view.Charts()
}

// Deferring reports whether some old bodies are here and not yet decoded. EarlyChart leaves those out, and Chart waits for them.
func (s *Server) Deferring() bool { return s.ledger.Deferring() }

// Glance gives each chart as EarlyChart does, with no standing.
func (s *Server) Glance() Glance {
	return s.chartSource(s.standing()).Glance(s.chartsOf(s.ledger.View().AsDecoded().ForFewCharts()))
}

// Version changes whenever any chart's entries do.
func (s *Server) Version() uint64 { return s.ledger.Version() + uint64(s.sharedVersion()) }

func (s *Server) sharedVersion() charts.SharedVersion {
	return charts.SharedVersionOf(s.ledger, s.epoch, s.holdingBack())
}

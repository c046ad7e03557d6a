package server

import (
	"slices"

	"lifeboat/internal/core/delivery"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	maxChartsQueued = 8
	// A chart of more weight than this waits until there is room for its answer.
	largeChart = 2 << 20
	// catchingUp is the lane for charts and lists that nobody is looking at. It stands still during a rebuild.
	catchingUp = delivery.Bulk
)

// A chartAsked is a request for a chart, and how the site stood then.
type chartAsked struct {
	entity event.Entity
	state  State
}

// onAskChart ignores a request whose answer is already on its way. The app asks again while it waits, and on a slow
// channel the repeats would crowd out the copies.
func (s *Server) onAskChart(c *session, m *wire.AskChart) {
	state(c).charts = state(c).charts[max(0, len(state(c).charts)-s.lanes.Undelivered(c, delivery.Reading)):]
	if !c.Fenced || len(state(c).charts) > maxChartsQueued {
		return
	}
	s.Commit()
	asked := chartAsked{m.Entity, s.stateNow()}
	if slices.Contains(state(c).charts, asked) {
		return
	}
	state(c).charts = append(state(c).charts, asked)
	s.Hurry(m.Entity, len(m.Have.Held) == 0) // a phone has something of every chart in use
	answer := s.chartSource(s.standing()).Answer(*m)
	s.lanes.Add(c, delivery.Reading, delivery.Message{Large: s.ChartWeight(m.Entity) > largeChart, Build: func() (wire.Message, error) { return answer() }})
}

// onAskCharts expects a phone to wait for one answer before it asks again.
func (s *Server) onAskCharts(c *session, m *wire.AskCharts) {
	if !c.Fenced || s.lanes.Undelivered(c, catchingUp) > maxChartsQueued {
		return
	}
	s.Commit()
	answer := s.chartSource(s.standing()).AnswerSeveral(m.Charts)
	s.lanes.Add(c, catchingUp, delivery.Message{Build: func() (wire.Message, error) { return answer() }})
}

package server

import (
	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/format/wire"
)

// A chart of more weight than this waits until there is room for its answer.
const largeChart = 2 << 20

// onAskChart first sends the charts under the key's other spellings, so that the phone has them when it has its answer.
func (s *Server) onAskChart(c *session, m *wire.AskChart) {
	if !c.Fenced || s.terms.Listening() || !s.reads.chartRequests.HasRoom(c, s.air.lanes.Undelivered(c, delivery.Reading)) {
		return
	}
	if m.Recent > 0 { // a phone asks for a single chart only for a screen or a form
		s.members.desk.NoteUse(&c.Client.Member)
	}
	s.Commit()
	whole := len(m.Have.Held) == 0 // a phone has something of every chart in use
	kin, err := s.ledger.Kin(m.Entity)
	if err != nil {
		return // the server is about to reload, and the phone will ask again
	}
	for _, other := range kin {
		if other != m.Entity {
			s.sendChart(c, wire.AskChart{Entity: other, Recent: m.Recent}, whole)
		}
	}
	s.sendChart(c, *m, whole)
}

// sendChart ignores a request whose answer is already on its way.
func (s *Server) sendChart(c *session, m wire.AskChart, whole bool) {
	if !s.reads.chartRequests.Add(c, m.Entity, s.stateNow()) {
		return
	}
	s.Hurry(m.Entity, whole)
	answer := s.chartSource(s.standing()).Answer(m)
	s.air.lanes.Add(c, delivery.Reading, delivery.Message{Large: s.ChartWeigher(m.Entity)() > largeChart, Build: func() (wire.Message, error) { return answer() }})
}

// onAskCharts expects a phone to wait for one answer before it asks again as urgently.
func (s *Server) onAskCharts(c *session, m *wire.AskCharts) {
	lane := delivery.Completing
	if m.Urgent {
		lane = delivery.Gathering
	}
	if !c.Fenced || s.air.lanes.Undelivered(c, lane) > charts.MaxQueued {
		return
	}
	s.Commit()
	answer := s.chartSource(s.standing()).AnswerSeveral(m.Charts)
	s.air.lanes.Add(c, lane, delivery.Message{Large: true, Build: func() (wire.Message, error) {
		out, err := answer()
		if err == nil {
			out.Urgent = m.Urgent
		}
		return out, err
	}})
}

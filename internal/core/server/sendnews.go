package server

import (
	"fmt"

	"lifeboat/internal/core/server/air/delivery"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/reading/lists"
	"lifeboat/internal/core/server/reading/news"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
)

// onAskNews always answers a phone that waits for each answer before it asks again.
func (s *Server) onAskNews(c *session, m *wire.AskNews) error {
	if m.Detail > wire.Everything || len(m.Charts) > wire.MaxChartsNamed {
		return fmt.Errorf("a request for news in detail %d, of %d charts", m.Detail, len(m.Charts))
	}
	lane := delivery.Completing
	if m.Urgent {
		lane = delivery.Listing
	}
	if !c.Fenced || s.air.lanes.Undelivered(c, lane) > charts.MaxQueued {
		return nil
	}
	from := s.newsSource()
	from.Theirs = s.reads.lister.Edition(m.List)
	answer := s.reads.news.Answer(s.now.Mono, from, c.Client.Member.Ward, m)
	s.air.lanes.Add(c, lane, delivery.Message{Build: func() (wire.Message, error) { return answer(), nil }})
	return nil
}

// newsSource is for a phone that has the newest list.
func (s *Server) newsSource() news.Source {
	list, ok := s.reads.lister.Newest()
	if !ok {
		list = &census.List{}
	}
	return news.Source{Term: s.history.Term(), List: list, Theirs: list, Care: s.cfg.Care, Reader: s.ledger.Reader}
}

// listWithNews is the message for a phone that has asked for the list.
func (s *Server) listWithNews(answer lists.Answer) delivery.Message {
	var follow func() *wire.News
	if member := answer.To.Client.Member; answer.News != nil && member.Role.Reads() { // its role may have changed since it asked
		follow = s.reads.news.Follow(s.now.Mono, s.newsSource(), member.Ward, answer.Had, *answer.News)
	}
	return delivery.Message{Quick: answer.Same && follow == nil, Build: func() (wire.Message, error) {
		list := answer.Build()
		if follow != nil {
			list.News = follow()
		}
		return list, nil
	}}
}

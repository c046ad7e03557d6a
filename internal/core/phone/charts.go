package phone

import (
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Chart is the server's present view of one entity, less what the phone said that it had.
type Chart struct {
	wire.Chart
	Entries []event.Entry // in history order, less those that Stamps stands for; Body is nil where one is known to be missing
	Batched bool          // it answers an AskCharts
	Urgent  bool          // and that was urgent
	Seconds []event.Entry // later stamps of events that were stamped twice
}

// asking is what a link has asked the server of charts in use, in one term.
type asking struct {
	list    bool          // an answer is awaited
	batches int           // how many answers to AskCharts are
	answer  *wire.List    // until the host takes it
	stamped *wire.Stamped // likewise
	news    []*wire.News  // likewise
	// These say that an AskNews is on its way, or that its answer has yet to be taken.
	urgentNews, otherNews bool
}

// Awaiting reports whether a list, and whether a batch of charts, has been asked for and has not come.
func (p *Phone) Awaiting() (list, charts bool) {
	if p.link == nil {
		return false, false
	}
	return p.link.asking.list, p.link.asking.batches > 0
}

// Ask sends a wire.AskChart, AskCharts, AskList or AskStamped. Charts come in a later Output, and the rest from TakeList and TakeStamped.
// With no server it does nothing.
func (p *Phone) Ask(request wire.Message) {
	l := p.link
	if l == nil || l.term == 0 {
		return
	}
	switch request.(type) {
	case *wire.AskList:
		l.asking.list = true
	case *wire.AskCharts:
		l.asking.batches++
	}
	p.send(request)
}

// TakeList gives the server's last answer about the charts in use, once.
func (p *Phone) TakeList() (answer *wire.List) {
	if p.link != nil {
		answer = p.link.asking.answer
		p.link.asking.answer = nil
	}
	return answer
}

// TakeStamped gives the server's last answer to an AskStamped, once.
func (p *Phone) TakeStamped() (answer *wire.Stamped) {
	if p.link != nil {
		answer, p.link.asking.stamped = p.link.asking.stamped, nil
	}
	return answer
}

// AskNews sends a request, unless there is no server or the last of its sort has yet to be answered and taken.
func (p *Phone) AskNews(m *wire.AskNews) (sent bool) {
	l := p.link
	if sent = l != nil && l.term != 0 && !*l.asking.awaitsNews(m.Urgent); sent {
		*l.asking.awaitsNews(m.Urgent) = true
		p.send(m)
	}
	return sent
}

func (a *asking) awaitsNews(urgent bool) *bool {
	if urgent {
		return &a.urgentNews
	}
	return &a.otherNews
}

// TakeNews gives the server's answers to AskNews, once.
func (p *Phone) TakeNews() (answers []*wire.News) {
	if p.link == nil {
		return nil
	}
	a := &p.link.asking
	answers, a.news = a.news, nil
	for _, m := range answers {
		*a.awaitsNews(m.Urgent) = false
	}
	return answers
}

func (p *Phone) onNews(m *wire.News) {
	if a := &p.link.asking; m.Term == p.link.term && *a.awaitsNews(m.Urgent) {
		a.news = append(a.news, m)
	}
}

func (p *Phone) onList(m *wire.List) {
	if m.Term != p.link.term { // it would pass for the answer to a later request
		return
	}
	p.link.asking.list = false
	p.link.asking.answer = m
}

func (p *Phone) onCharts(m *wire.Charts) error {
	p.link.asking.batches = max(p.link.asking.batches-1, 0)
	for i := range m.Charts {
		if err := p.onChart(&m.Charts[i], m); err != nil {
			return err
		}
	}
	return nil
}

// onChart is given the batch that a chart came in, if any.
func (p *Phone) onChart(m *wire.Chart, batch *wire.Charts) error {
	entries, err := m.Entries()
	if err != nil {
		return err
	}
	strange := func(e event.Entry) bool { return e.Position.Seq == 0 || !slices.Contains(e.Entities, m.Entity) }
	if m.Seconds < 0 || m.Seconds > len(entries) || slices.ContainsFunc(entries, strange) {
		return event.ErrMalformed
	}
	history := len(entries) - m.Seconds
	p.out.Charts = append(p.out.Charts, Chart{
		Chart: *m, Batched: batch != nil, Urgent: batch != nil && batch.Urgent, Entries: entries[:history:history], Seconds: entries[history:],
	})
	return nil
}

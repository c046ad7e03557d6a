package phone

import (
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Chart is the server's present view of one entity, less what the phone said that it had.
type Chart struct {
	wire.Chart
	Entries []event.Entry // in history order; Body is nil where one is known to be missing
	Batched bool          // it answers an AskCharts
	Seconds []event.Entry // later stamps of events that were stamped twice
}

// asking is what a link has asked the server of charts in use, in one term.
type asking struct {
	list, charts bool          // an answer is awaited
	answer       *wire.List    // until the host takes it
	stamped      *wire.Stamped // likewise
	roll         *wire.Roll    // likewise
}

// Awaiting reports whether a list, and whether a batch of charts, has been asked for and has not come.
func (p *Phone) Awaiting() (list, charts bool) {
	if p.link == nil {
		return false, false
	}
	return p.link.asking.list, p.link.asking.charts
}

// Ask sends a wire.AskChart, AskCharts, AskList, AskStamped or AskRoll. Charts come in a later Output, and the rest from TakeList, TakeStamped and TakeRoll.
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
		l.asking.charts = true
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

// TakeRoll gives the server's last answer to an AskRoll, once, if it has some number.
func (p *Phone) TakeRoll(number uint64) (answer *wire.Roll) {
	if p.link != nil && p.link.asking.roll != nil && p.link.asking.roll.Number == number {
		answer, p.link.asking.roll = p.link.asking.roll, nil
	}
	return answer
}

func (p *Phone) onList(m *wire.List) {
	if m.Term != p.link.term { // it would pass for the answer to a later request
		return
	}
	p.link.asking.list = false
	p.link.asking.answer = m
}

func (p *Phone) onCharts(m *wire.Charts) error {
	p.link.asking.charts = false
	for i := range m.Charts {
		if err := p.onChart(&m.Charts[i], true); err != nil {
			return err
		}
	}
	return nil
}

func (p *Phone) onChart(m *wire.Chart, batched bool) error {
	entries, err := m.Entries()
	if err != nil {
		return err
	}
	strange := func(e event.Entry) bool { return e.Position.Seq == 0 || !slices.Contains(e.Entities, m.Entity) }
	if m.Seconds < 0 || m.Seconds > len(entries) || slices.ContainsFunc(entries, strange) {
		return event.ErrMalformed
	}
	history := len(entries) - m.Seconds
	p.out.Charts = append(p.out.Charts, Chart{Chart: *m, Batched: batched, Entries: entries[:history:history], Seconds: entries[history:]})
	return nil
}

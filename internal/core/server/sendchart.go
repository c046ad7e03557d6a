package server

import (
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

const (
	maxChartsQueued = 8
	// An answer to AskCharts ends with the chart that takes it past this many bytes.
	chartsBytes = 512 << 10
	// A chart of more weight than this waits until there is room for its answer.
	largeChart = 2 << 20
	// catchingUp is the lane for charts and lists that nobody is looking at. It stands still during a rebuild.
	catchingUp = bulk
)

// A chartAsked is a request for a chart, and how the site stood then.
type chartAsked struct {
	entity event.Entity
	state  State
}

// onAskChart ignores a request whose answer is already on its way. The app asks again while it waits, and on a slow
// channel the repeats would crowd out the copies.
func (s *Server) onAskChart(c *session, m *wire.AskChart) {
	state(c).charts = state(c).charts[max(0, len(state(c).charts)-state(c).lanes[reading].undelivered()):]
	if !c.Fenced || len(state(c).charts) > maxChartsQueued {
		return
	}
	asked := chartAsked{m.Entity, s.stateNow()}
	if slices.Contains(state(c).charts, asked) {
		return
	}
	state(c).charts = append(state(c).charts, asked)
	s.Hurry(m.Entity, len(m.Have.Held) == 0) // a phone has something of every chart in use
	answer := s.answerer(*m, s.standing())
	s.deliver(c, reading, delivery{large: s.ChartWeight(m.Entity) > largeChart, build: func() (wire.Message, error) { return answer() }})
}

// onAskCharts expects a phone to wait for one answer before it asks again.
func (s *Server) onAskCharts(c *session, m *wire.AskCharts) {
	if !c.Fenced || state(c).lanes[catchingUp].undelivered() > maxChartsQueued {
		return
	}
	site := s.standing()
	var answers []func() (*wire.Chart, error)
	for _, ask := range m.Charts[:min(len(m.Charts), wire.MaxChartsAsked)] {
		answers = append(answers, s.answerer(ask, site))
	}
	s.deliver(c, catchingUp, delivery{build: func() (wire.Message, error) {
		out := &wire.Charts{}
		for size := 0; len(out.Charts) < len(answers) && size < chartsBytes; {
			chart, err := answers[len(out.Charts)]()
			if err != nil {
				return nil, err
			}
			out.Charts = append(out.Charts, *chart)
			size += len(chart.Packed)
		}
		return out, nil
	}})
}

// answerer returns a function, safe on any goroutine, that answers a request as things are now.
func (s *Server) answerer(ask wire.AskChart, site Standing) func() (*wire.Chart, error) {
	care := s.cfg.Care
	var long *longAnswer
	var thin event.Thinner
	if s.ledger.FiledWeight(ask.Entity) > longChart {
		long = newLongAnswer(ask, care)
	}
	if long != nil {
		thin = long.thin
	}
	read := s.chartAt(ask.Entity, site, thin)
	out := wire.Chart{Entity: ask.Entity, Recent: ask.Recent}
	if n := len(s.history.Extent); n > 0 {
		out.Through = s.history.Extent[n-1].Last()
	}
	return func() (*wire.Chart, error) {
		chart, err := read()
		out.Standing = string(chart.Standing.Now())
		out.MayLack = chart.MayLack
		abridge(&out, chart, care, ask.Have)
		if long != nil {
			long.account(&out, chart)
		}
		return &out, err
	}
}

// abridge fills in an answer with the entries that care needs and that the phone lacks.
func abridge(out *wire.Chart, chart Chart, care census.Care, have census.Tally) {
	history := chart.Entries
	if care != nil {
		history = marked(history, care.Keep(out.Entity, history, out.Recent))
	}
	if !slices.IsSortedFunc(history, byPosition) {
		for i := range history {
			out.Order = append(out.Order, history[i].Position)
		}
	}
	lacked := slices.DeleteFunc(slices.Concat(history, chart.seconds), func(e event.Entry) bool { return have.Has(&e, out.Entity) })
	sent, left := fitting(lacked)
	out.Pack(sent)
	for _, second := range chart.seconds {
		if slices.ContainsFunc(sent, func(e event.Entry) bool { return e.Position == second.Position }) {
			out.Seconds++
		}
	}
	out.Tally = tallyOf(out.Entity, slices.Concat(chart.Entries, chart.seconds))
	if len(left) > 0 {
		out.Tally.Held = out.Tally.Held.Minus(tallyOf(out.Entity, left).Held) // so the phone asks again
		out.MayLack = true
	}
}

func marked(entries []event.Entry, marks []bool) (kept []event.Entry) {
	for i := range entries {
		if marks[i] {
			kept = append(kept, entries[i])
		}
	}
	return kept
}

func byPosition(a, b event.Entry) int { return a.Position.Compare(b.Position) }

// tallyOf reorders the entries.
func tallyOf(entity event.Entity, entries []event.Entry) census.Tally {
	slices.SortFunc(entries, byPosition)
	return census.TallyOf(entity, entries)
}

// fitting keeps a chart within what one message holds, leaving out the oldest entries and the essential ones last.
func fitting(all []event.Entry) (sent, left []event.Entry) {
	var canonical []byte
	bytes := 0
	for _, e := range slices.Backward(all) {
		canonical = e.Append(canonical[:0])
		limit := wire.MaxChart / 2
		if e.Essential {
			limit = wire.MaxChart
		}
		if bytes+len(canonical) > limit {
			left = append(left, e)
			continue
		}
		sent = append(sent, e)
		bytes += len(canonical)
	}
	slices.Reverse(sent)
	return sent, left
}

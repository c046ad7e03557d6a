package charts

import (
	"slices"

	"lifeboat/internal/core/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// An answer about several charts ends with the one that takes it past this many bytes.
const severalBytes = 512 << 10

// Answer returns a function, safe on any goroutine, that answers a phone's request as things are now.
func (s Source) Answer(ask wire.AskChart) func() (*wire.Chart, error) {
	care := s.Care
	var long *longAnswer
	var thin event.Thinner
	if s.History.Ledger.FiledWeight(ask.Entity) > longChart {
		long = newLongAnswer(ask, care)
	}
	if long != nil {
		thin = long.thin
	}
	read := s.Reader(ask.Entity, thin)
	out := wire.Chart{Entity: ask.Entity, Recent: ask.Recent}
	if extent := s.History.Extent; len(extent) > 0 {
		out.Through = extent[len(extent)-1].Last()
	}
	writtenOff := s.History.Roster.WrittenOff()
	returned := s.History.Ledger.Returned()
	afterFormerGaps := s.History.Roster.AfterFormerGaps()
	gaps := s.Site.State == report.Gaps
	return func() (*wire.Chart, error) {
		chart, err := read()
		lost := chart.Unnamed.LessReturned(returned)
		if gaps {
			out.Sought = lost.Minus(writtenOff)
		}
		out.Sought = out.Sought.Union(afterFormerGaps)
		out.Cleared = writtenOff.Minus(lost)
		out.Standing = string(chart.Standing.Now())
		out.MayLack, out.Unsent = chart.MayLack, chart.Unsent
		abridge(&out, chart, care, ask.Have)
		if long != nil {
			long.account(&out, chart)
		}
		return &out, err
	}
}

// AnswerSeveral is Answer for as many of some requests as fit in one message. The phone asks again for the rest.
func (s Source) AnswerSeveral(asks []wire.AskChart) func() (*wire.Charts, error) {
	var answers []func() (*wire.Chart, error)
	for _, ask := range asks[:min(len(asks), wire.MaxChartsAsked)] {
		answers = append(answers, s.Answer(ask))
	}
	return func() (*wire.Charts, error) {
		out := &wire.Charts{}
		bytes := 0
		for _, answer := range answers {
			if bytes >= severalBytes {
				break
			}
			chart, err := answer()
			if err != nil {
				return nil, err
			}
			out.Charts = append(out.Charts, *chart)
			bytes += len(chart.Packed)
		}
		return out, nil
	}
}

// abridge fills in an answer with the entries that care needs and that the phone lacks.
func abridge(out *wire.Chart, chart Chart, care census.Care, have census.Tally) {
	history := chart.Entries
	keep := slices.Repeat([]bool{true}, len(history))
	if care != nil {
		keep = care.Keep(out.Entity, history, out.Recent)
		history = marked(history, keep)
	}
	out.Order = orderOf(chart.Entries, keep)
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

// orderOf lists the entries that are kept, and any that was stamped late, since the phone may have that from a sync.
// After a late one comes the position that it goes ahead of, even if that is another chart's. It is nil if all of them rise.
func orderOf(history []event.Entry, keep []bool) (order []event.Position) {
	var ahead *event.Place // of the last that was listed, if it was late
	for i := range history {
		e := &history[i]
		imported, placed := e.ImportedPlace()
		if !keep[i] && e.Moved == nil || placed && e.Listed() == imported { // the phone reads such a place from the entry
			continue
		}
		if ahead != nil && ahead.Position != e.Position && (e.Moved == nil || e.Moved.Position != ahead.Position) {
			order = append(order, ahead.Position)
		}
		order = append(order, e.Position)
		ahead = e.Moved
	}
	if ahead != nil {
		order = append(order, ahead.Position)
	}
	if slices.IsSortedFunc(order, event.Position.Compare) {
		return nil
	}
	return order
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

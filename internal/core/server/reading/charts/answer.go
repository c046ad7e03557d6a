package charts

import (
	"slices"

	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// An answer about several charts ends with the one that takes it past this many bytes.
const severalBytes = 512 << 10

// Answer returns a function, safe on any goroutine, that answers a phone's request as things are now.
func (s Source) Answer(ask wire.AskChart) func() (*wire.Chart, error) {
	view := s.forRebuild()
	if view != nil && len(ask.Have.Held) == 0 { // any other phone has what the old pages would add, and they change at every one
		view.KeepOldPages()
	}
	return s.answer(ask, view)
}

// forRebuild is nil unless charts are to be read with the snapshot's entries.
func (s Source) forRebuild() *CareView {
	if s.Site.State != report.Rebuilding || !s.Lends() {
		return nil
	}
	return s.careView(s.History.Ledger.View().ForFewCharts())
}

func (s Source) answer(ask wire.AskChart, view *CareView) func() (*wire.Chart, error) {
	care, choices := s.Care, s.Choices
	var long *longAnswer
	var thin event.Thinner
	if view == nil && s.History.Ledger.FiledWeight(ask.Entity) > longChart {
		long = newLongAnswer(ask, care)
	}
	if long != nil {
		thin, choices = long.thin, nil // what is read of it depends on who asks
	}
	out := wire.Chart{Entity: ask.Entity, Recent: ask.Recent}
	read := func() (Chart, error) {
		chart, has, err := view.Chart(ask.Entity)
		out.Early = has.Depth == census.ForCare
		return chart, err
	}
	if view == nil {
		read = s.judged(ask.Entity, s.History.Ledger.UnhashedChart(ask.Entity, s.History.Stamped(), thin))
	}
	if extent := s.History.Extent; len(extent) > 0 {
		out.Through = extent[len(extent)-1].Last()
	}
	writtenOff, known := s.History.Roster.WrittenOff(), s.History.Ledger.Known()
	returned := s.History.Ledger.Returned()
	afterFormerGaps := s.History.Roster.AfterFormerGaps()
	gaps, rebuilding := s.Site.State == report.Gaps, s.Site.State == report.Rebuilding
	return func() (*wire.Chart, error) {
		chart, err := read()
		lost := chart.Unnamed.LessReturned(returned)
		if gaps {
			out.Sought = lost.Minus(writtenOff)
		}
		out.Sought = out.Sought.Union(afterFormerGaps)
		out.Cleared = report.ClearedBut(lost, writtenOff, known)
		out.Standing = string(chart.Standing.Now())
		out.MayLack, out.Unsent = chart.MayLack, chart.Unsent
		keep := slices.Repeat([]bool{true}, len(chart.Entries))
		// Part of a chart cannot show a drug to be finished with, and a phone counts whatever is left out as not needed.
		partial := care != nil && rebuilding && chart.MayLack && !out.Early && care.HasSpellings(ask.Entity)
		hadChart := len(ask.Have.Held) > 0
		if care != nil && (!partial || !hadChart) && !lacksOnlyNews(ask, chart, care) {
			keep = choices.keep(care, choiceKey{entity: ask.Entity, recent: ask.Recent, early: chart.Spared}, chart.Entries)
		}
		if partial {
			keep = withAllCare(keep, chart.Entries, ask.Entity, care)
		}
		if care != nil && (out.Early || partial) && ask.HasSome() {
			abridgeEarly(&out, chart, keep, ask, care)
		} else {
			abridge(&out, chart, keep, ask)
		}
		if long != nil {
			long.account(&out, chart)
		}
		return &out, err
	}
}

// withAllCare marks every record of care too.
func withAllCare(keep []bool, entries []event.Entry, entity event.Entity, care census.Care) []bool {
	keep = slices.Clone(keep) // other answers share it
	for i := range entries {
		keep[i] = keep[i] || !care.Lapses(entity, entries[i].Kind)
	}
	return keep
}

// lacksOnlyNews reports whether care would keep every entry that a phone lacks, whatever their bodies say, and the chart
// needs no order sent. To choose the others would then change no answer, and it takes several folds.
func lacksOnlyNews(ask wire.AskChart, chart Chart, care census.Care) bool {
	if ask.Recent == 0 || len(ask.Have.Held) == 0 {
		return false
	}
	lapsing := 0
	for i := range slices.Backward(chart.Entries) {
		e := &chart.Entries[i]
		if _, noted := e.Overtaken(); noted || e.Moved != nil || i > 0 && !chart.Entries[i-1].Position.Before(e.Position) {
			return false
		}
		if !care.Lapses(ask.Entity, e.Kind) {
			continue
		}
		if lapsing++; lapsing > ask.Recent && !ask.Have.Has(e, ask.Entity) {
			return false
		}
	}
	return true
}

// AnswerSeveral is Answer for as many of some requests as fit in one message. The phone asks again for the rest.
func (s Source) AnswerSeveral(asks []wire.AskChart) func() (*wire.Charts, error) {
	var answers []func() (*wire.Chart, error)
	view := s.forRebuild()
	for _, ask := range asks[:min(len(asks), wire.MaxChartsAsked)] {
		answers = append(answers, s.answer(ask, view))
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
			bytes += chart.Bytes()
		}
		return out, nil
	}
}

// abridge fills in an answer with the entries that care needs and that the phone lacks.
func abridge(out *wire.Chart, chart Chart, keep []bool, ask wire.AskChart) {
	have := ask.Have
	out.Order = orderOf(chart.Entries, keep)
	var lacked []event.Entry
	stamps := chart.Entries
	if len(chart.seconds) > 0 {
		stamps = slices.Concat(stamps, chart.seconds)
	}
	for i := range stamps {
		if (i >= len(keep) || keep[i]) && !have.Has(&stamps[i], out.Entity) {
			lacked = append(lacked, stamps[i])
		}
	}
	sent, left := fitting(captioned(out.Entity, lacked))
	for _, second := range chart.seconds {
		if slices.ContainsFunc(sent, func(e event.Entry) bool { return e.Position == second.Position }) {
			out.Seconds++
		}
	}
	putEntries(out, sent, ask)
	out.Tally = tallyOf(out.Entity, stamps)
	if len(left) > 0 {
		out.Tally.Held = out.Tally.Held.Minus(tallyOf(out.Entity, left).Held) // so the phone asks again
		out.MayLack, out.Early = true, false
	}
	if out.Early {
		out.Stands = out.Tally.Unbroken()
		// A snapshot omits the observations between doses, which would take a span for each. The phone's own fill those gaps.
		out.Tally = out.Tally.With(census.Tally{Held: have.Held.Intersect(out.Stands)})
	}
}

// putEntries sets an answer's entries, which end with its second stamps.
func putEntries(out *wire.Chart, entries []event.Entry, ask wire.AskChart) {
	history := len(entries) - out.Seconds
	whole, stamps := ask.Unstamped.Strip(entries[:history])
	whole, out.Stamps = slices.Concat(whole, entries[history:]), stamps
	if ask.HasSome() {
		out.Squeeze(whole)
	} else { // a phone that has just joined has a whole ward to decode
		out.Pack(whole)
	}
}

// orderOf lists the entries that are kept, and any that was stamped late, since the phone may have that from a sync.
// After a late one comes the position that it goes ahead of, even if that is another chart's. It has only the stretches that
// do not rise, and those where a note says otherwise, as a clone's write may that seemed to be lost when it was stamped.
func orderOf(history []event.Entry, keep []bool) (order []event.Position) {
	var ahead *event.Place // of the last that was listed, if it was late
	var doubted stretchesInDoubt
	for i := range history {
		e := &history[i]
		imported, placed := e.ImportedPlace()
		by, noted := e.Overtaken()
		if noted {
			doubted = append(doubted, [2]event.Position{by.Position, e.Position})
		}
		if !keep[i] && e.Moved == nil && !noted || placed && e.Listed() == imported { // the phone reads such a place from the entry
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
	return disordered(order, doubted)
}

func byPosition(a, b event.Entry) int { return a.Position.Compare(b.Position) }

// tallyOf is census.TallyOf for entries in any order.
func tallyOf(entity event.Entity, entries []event.Entry) census.Tally {
	var held, holes []event.Span
	for from, to := 0, 1; to <= len(entries); to++ {
		if to == len(entries) || entries[to].Position.Before(entries[to-1].Position) {
			rising := census.TallyOf(entity, entries[from:to])
			held, holes, from = append(held, rising.Held...), append(holes, rising.Holes...), to
		}
	}
	return census.Tally{Held: event.SpansOf(held...), Holes: event.SpansOf(holes...)}
}

// fitting keeps a chart within what one message holds, leaving out the oldest entries and the essential ones last.
func fitting(all []event.Entry) (sent, left []event.Entry) {
	var canonical []byte
	bytes := 0
	for _, e := range slices.Backward(all) {
		canonical = e.Append(canonical[:0])
		limit := wire.MaxChart / 2
		if e.Essential || e.Detached() && len(all) == 1 { // the app keeps each picture on a chart of its own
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

package clinic

import (
	"slices"

	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// HeldCharts is the charts on which records that await review were written. Such a record bears on every chart that would read
// it if it were accepted: any spelling of a wristband, and any label that may be the same bag's. The zero value is ready to use.
type HeldCharts struct {
	names   map[event.Entity]bool // by plainName
	numbers map[event.Entity]bool // those of the site's own labels, without their codes
}

// Add takes a chart as its held record names it.
func (h *HeldCharts) Add(chart event.Entity) {
	if h.names == nil {
		h.names, h.numbers = map[event.Entity]bool{}, map[event.Entity]bool{}
	}
	h.names[plainName(chart)] = true
	for _, number := range numbersOf(chart) {
		h.numbers[number] = true
	}
}

// BearOn reports whether a held record bears on one of some chains.
func (h *HeldCharts) BearOn(chains ...event.Entity) bool {
	return len(h.names) > 0 && slices.ContainsFunc(chains, func(chain event.Entity) bool {
		name := plainName(chain)
		return h.names[name] || h.numbers[name] || slices.ContainsFunc(numbersOf(chain), func(number event.Entity) bool { return h.names[number] })
	})
}

// plainName is the kinship of a chart, or its plain spelling if its type is never folded.
func plainName(chart event.Entity) event.Entity {
	if shared, folded := kinship(chart); folded {
		return shared
	}
	return event.Entity{Type: record.TypeOf(chart), Key: record.KeyOf(chart.Key)}
}

func numbersOf(chart event.Entity) (numbers []event.Entity) {
	if record.TypeOf(chart) == record.UnitType {
		for _, number := range blood.OwnNumbers(chart.Key) {
			numbers = append(numbers, event.Entity{Type: record.UnitType, Key: number})
		}
	}
	return numbers
}

// AwaitsReview reports whether some silences say that the server holds records for review that bear on one of some chains.
func AwaitsReview(chains []event.Entity, silences ...silence.Silence) bool {
	return HeldOrLost(chains, slices.DeleteFunc(slices.Clone(silences), silence.Silence.Lost)...)
}

// LostInReview is the last time at which records that bear on one of some chains awaited review, if those have since been lost.
// It is zero if none have. Where their charts are not known, it takes them to be of any chart whose timeline had begun.
func LostInReview(chains []event.Entity, timeline []*record.Record, silences []silence.Silence) (last int64) {
	for _, s := range silences {
		if !s.Lost() || !HeldOrLost(chains, s) {
			continue
		}
		before := func(r *record.Record) bool { return r.NoLaterThanStamp(r.Written()) <= s.Heard }
		if s.Held != silence.AnyChart || slices.ContainsFunc(timeline, before) {
			last = max(last, s.Heard)
		}
	}
	return last
}

// HeldOrLost reports whether some silences name records that bear on one of some chains, and await review or were lost from it.
func HeldOrLost(chains []event.Entity, silences ...silence.Silence) bool {
	var held HeldCharts
	for _, s := range silences {
		if s.Held == silence.AnyChart {
			return true
		}
		if s.Held.Type != "" {
			held.Add(s.Held)
		}
	}
	return held.BearOn(chains...)
}

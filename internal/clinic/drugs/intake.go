package drugs

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// An intake adds up one drug over time, in one unit: doses at their moments, and infusions as they run.
type intake struct {
	times  []int64   // of the doses, in order
	before []float64 // the sum of the doses before each, and then of all
	turns  []turn    // in order
}

// A turn is a time at which the infusions' rate changes.
type turn struct {
	at      int64
	infused float64 // by then
	perHour float64 // from then on
}

func newIntake(flows []flow) *intake {
	in := &intake{before: []float64{0}}
	for _, f := range flows {
		in.turns = append(in.turns, turn{at: f.from, perHour: f.perHour.value}, turn{at: f.until, perHour: -f.perHour.value})
	}
	slices.SortStableFunc(in.turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(in.turns); i++ {
		in.turns[i].infused = in.turns[i-1].by(in.turns[i].at)
		in.turns[i].perHour += in.turns[i-1].perHour
	}
	return in
}

// by gives what has been infused by a time that is before the next turn.
func (t turn) by(at int64) float64 { return t.infused + t.perHour*hoursBetween(t.at, at) }

// add takes the next dose in time.
func (in *intake) add(at int64, value float64) {
	in.times, in.before = append(in.times, at), append(in.before, in.before[len(in.times)]+value)
}

// upTo gives the intake with only its first so many doses.
func (in *intake) upTo(doses int) *intake {
	return &intake{in.times[:doses], in.before[:doses+1], in.turns}
}

func (in *intake) dosesBy(at int64) int {
	return sort.Search(len(in.times), func(i int) bool { return in.times[i] > at })
}

func (in *intake) turnsBy(at int64) int {
	return sort.Search(len(in.turns), func(i int) bool { return in.turns[i].at > at })
}

func (in *intake) infusedBy(at int64) float64 {
	if past := in.turnsBy(at); past > 0 {
		return in.turns[past-1].by(at)
	}
	return 0
}

// within gives the sum in the span that ends at a time.
func (in *intake) within(span, end int64) float64 {
	return in.before[in.dosesBy(end)] - in.before[in.dosesBy(end-span)] + roundedDown(in.infusedBy(end)-in.infusedBy(end-span))
}

// busiest gives the most in any span that ends between two times. That is at one of them, or as a dose or a turn enters or leaves it.
func (in *intake) busiest(span, from, until int64) float64 {
	most := max(in.within(span, from), in.within(span, until))
	for _, shift := range []int64{0, span - 1} {
		for _, at := range in.times[in.dosesBy(from-shift):in.dosesBy(until-shift)] {
			most = max(most, in.within(span, at+shift))
		}
		for _, t := range in.turns[in.turnsBy(from-shift):in.turnsBy(until-shift)] {
			most = max(most, in.within(span, t.at+shift))
		}
	}
	return most
}

// roundedDown leaves three figures of an amount that was worked out from times, allowing for the odd millisecond.
func roundedDown(value float64) float64 {
	if value < 1e-9 {
		return 0
	}
	scale := math.Pow(10, 2-math.Floor(math.Log10(value)))
	return math.Floor(value*scale+1e-2) / scale
}

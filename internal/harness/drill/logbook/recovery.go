package logbook

import (
	"cmp"
	"slices"
)

// SteadyS is how long waits must have been short, or screens right, for that to count as lasting.
const SteadyS = 10

// An Attempt is when a write was due, and when it got to some state. That may be Never.
type Attempt struct{ Due, Done float64 }

// Protections has each write that was due from one time to another, unless its phone was cut off, and when it was copied or safe.
func (b *Book) Protections(from, to float64) (all []Attempt) {
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes[boot.firstDue(from):] {
			if w.Due <= to && !b.cutOff[w.Line] {
				all = append(all, Attempt{Due: w.Due, Done: min(w.Copied, w.Safe, max(boot.Ended, w.Due))})
			}
		}
	})
	return all
}

// WaitsOf times some attempts. One that was never done waited until end.
func WaitsOf(attempts []Attempt, end float64) (waits Waits) {
	for _, a := range attempts {
		waits = append(waits, min(a.Done, end)-a.Due)
	}
	return waits
}

// RecoveredAt is the time after which attempts were steadily done within a limit: no late one ends a stretch of SteadyS
// in which over one in a hundred were late. They are those of a time, from and to, that was played without a skip.
// It is Never unless they had been so for SteadyS by the end of that.
func RecoveredAt(attempts []Attempt, from, to, limit float64) float64 {
	to -= limit // the later ones have not had their time
	attempts = slices.DeleteFunc(slices.Clone(attempts), func(a Attempt) bool { return a.Due < from || a.Due > to })
	slices.SortFunc(attempts, func(a, b Attempt) int { return cmp.Compare(a.Due, b.Due) })
	isLate := func(a Attempt) bool { return a.Done-a.Due > limit }
	recovered := from
	late, oldest := 0, 0 // of those in the stretch that ends with the one in hand
	for i, a := range attempts {
		for ; attempts[oldest].Due < a.Due-SteadyS; oldest++ {
			if isLate(attempts[oldest]) {
				late--
			}
		}
		if isLate(a) {
			if late++; late*100 > i+1-oldest {
				recovered = a.Due
			}
		}
	}
	if len(attempts) == 0 || recovered > to-SteadyS {
		return Never
	}
	return recovered
}

package clinic

import (
	"slices"
	"strconv"
)

// untimedDoses raises the doses whose time was not understood. They count as given when they were written, so what
// the chart says of the last dose and the next one is wrong.
func (in *inbox) untimedDoses(doses history) {
	const mostNamed = 3
	untimed := slices.DeleteFunc(doses, func(r *Record) bool { return r.unreadTime() == "" })
	if len(untimed) == 0 {
		return
	}
	headline := "The time of a dose was not understood"
	if len(untimed) > 1 {
		headline = "The times of " + strconv.Itoa(len(untimed)) + " doses were not understood"
	}
	in.raise(AlertUntimed, headline, untimed[max(len(untimed)-mostNamed, 0):], (*Record).Describe)
}

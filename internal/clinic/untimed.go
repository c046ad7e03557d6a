package clinic

import (
	"slices"
	"strconv"

	"lifeboat/internal/clinic/record"
)

// untimedDoses raises the doses whose time was not understood. They count as given when they were written, so what
// the chart says of the last dose and the next one is wrong.
func untimedDoses(in *record.Inbox, doses record.History) {
	const mostNamed = 3
	untimed := slices.DeleteFunc(doses, func(r *record.Record) bool { return r.UnreadTime() == "" })
	if len(untimed) == 0 {
		return
	}
	headline := "The time of a dose was not understood"
	if len(untimed) > 1 {
		headline = "The times of " + strconv.Itoa(len(untimed)) + " doses were not understood"
	}
	in.Raise(record.AlertUntimed, headline, untimed[max(len(untimed)-mostNamed, 0):], Describe)
}

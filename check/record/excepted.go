package record

import (
	"slices"
	"strconv"
	"strings"
)

// Excepted is the writes that a server says it lacks, or keeps out of its history.
type Excepted struct {
	Positions []Range     `json:"positions,omitempty"`
	IDs       [][2]string `json:"ids,omitempty"` // the first and the last of each range, which are of one boot
}

// Names reports whether a write is among them, by its id or by any position that it has had.
func (e *Excepted) Names(id string, positions ...Position) bool {
	boot, counter := splitID(id)
	hasID := func(ends [2]string) bool {
		itsBoot, first := splitID(ends[0])
		_, last := splitID(ends[1])
		return itsBoot == boot && first <= counter && counter <= last
	}
	hasPosition := func(r Range) bool { return slices.ContainsFunc(positions, r.Has) }
	return slices.ContainsFunc(e.IDs, hasID) || slices.ContainsFunc(e.Positions, hasPosition)
}

func splitID(id string) (boot string, counter int) {
	end := strings.LastIndex(id, "-") + 1
	counter, _ = strconv.Atoi(id[end:]) // a malformed id is in no range
	return id[:end], counter
}

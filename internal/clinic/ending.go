package clinic

import "lifeboat/internal/event"

// Ending drops from a stretch of history the entries that make no difference to the last n lines of its Timeline,
// nor to what Lacks says of it. It reuses the slice. More entries may then be appended, and the result given to it again.
func Ending(entries []event.Entry, n int) []event.Entry {
	earlier := max(len(entries)-n, 0)
	var check clockCheck
	for i := range earlier {
		check.add(&entries[i], func(event.ID) {})
	}
	kept := 0
	for i := range entries {
		e := &entries[i]
		judgesClocks := e == check.first || e == check.last
		if i >= earlier || judgesClocks || e.Body == nil || KindOf(e.Kind) == KindCorrection {
			entries[kept] = *e
			kept++
		}
	}
	return entries[:kept]
}

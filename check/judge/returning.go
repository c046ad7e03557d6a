package judge

import (
	"slices"

	"lifeboat/check/record"
)

// The two time limits of promise 13, in milliseconds.
const (
	seenInARebuild      = 3_000
	protectedInARebuild = 2_000
)

var (
	stillSeen      = Claim{13, "as a replacement starts, 99 of 100 colleagues' records are on an app's screen within 3 s"}
	stillProtected = Claim{13, "as a replacement starts, 99 of 100 writes are copied or safe within 2 s"}
)

func judgeReturn(h *history, v *Verdict, spell record.Record) {
	from, what := spell.At-spell.Calm.Length, spell.Calm.What
	protected := p99Of(h.waitsFor(from, spell.At-protectedInARebuild, record.Copied, record.Safe))
	v.hold(stillProtected, protected <= protectedInARebuild, "%s: %d ms", what, protected)
	seen := p99Of(h.waitsToBeSeen(from, spell.At))
	v.Counts["ms until a colleague's record is seen at p99: "+what] = seen
	v.hold(stillSeen, seen <= seenInARebuild, "%s: %d ms", what, seen)
}

// waitsToBeSeen gives, sorted, how long each app was known to lack each record that a colleague made on its open chart
// between two times. One that an app never showed counts with the whole of its wait.
func (h *history) waitsToBeSeen(from, to int64) (waits []int) {
	type sighting struct {
		app    string
		record *write
	}
	lacked := map[sighting]int64{}
	for _, r := range h.screens {
		for _, w := range h.byEntity[r.Screen.Entity] {
			made := w.reached(record.Local)
			if w.who == r.Who || w.Author == "" || made < from || made > to-seenInARebuild || asked(r) < made || asked(r) > to {
				continue
			}
			wait := asked(r) - made
			if slices.Contains(r.Screen.IDs, w.id()) {
				wait = 0
			}
			lacked[sighting{r.Who, w}] = max(lacked[sighting{r.Who, w}], wait)
		}
	}
	for _, wait := range lacked {
		waits = append(waits, int(wait))
	}
	slices.Sort(waits)
	return waits
}

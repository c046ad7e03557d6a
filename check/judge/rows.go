package judge

import (
	"lifeboat/check/record"
)

var rowIsWhole = Claim{4, "a row of the board that says whole has as many records as were local before its time"}

// judgeRows goes by each row's own standing, whatever the site's is. A row names no events, so they are counted.
// An earlier release's boards are not judged, since 0.5.0 breaks this claim in a rebuild.
func judgeRows(h *history, v *Verdict) {
	for _, s := range h.from(record.Board) {
		if s.at < h.upgraded || s.AsOf > s.at+clockSlack {
			continue
		}
		for _, row := range s.Rows {
			if row.State != record.Whole {
				continue
			}
			owed, s := 0, s // an event can be on several rows, so each has the whole allowance
			for _, w := range h.byEntity[row.Entity] {
				if h.owes(s, w) && !s.excuse(w) {
					owed++
				}
			}
			v.hold(rowIsWhole, row.Records >= owed, "%s has %d records of %d in %v", row.Entity, row.Records, owed, &s)
		}
	}
}

package stays

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// Records are filed as if every clock were right. This file then marks what would change if a doubted clock were wrong.

// doubtClocks finds each arrival, and each record of care, that only a doubted clock puts on its side of a discharge. Its stay
// is then unconfirmed. Unless the patient has surely left since both, it also goes under To sort, which keeps them on a board.
// It is given the period of each record of the history.
func (c *Chart) doubtClocks(periods []*Stay, periodOf []int) {
	var discharges []int
	for i, r := range c.history {
		if r.Kind == record.KindDischarge && r.Stands() && !isPlan(r) {
			discharges = append(record.Tail(discharges, record.LeastReach), i)
		}
	}
	if len(discharges) == 0 {
		return
	}
	last, left := c.Last(), c.LastDischarge()
	for i, r := range c.history {
		stay := periods[periodOf[i]]
		// These bring nobody back, but a fast clock can put them in the flowsheet of a later stay.
		measured := (r.Kind == record.KindFluids || r.Kind == record.KindLabs) && stay.Discharge == nil && r.UncheckedTime()
		found := slices.IndexFunc(discharges, func(d int) bool {
			if measured {
				return c.history[d] == left && c.MayBeLater(left, r)
			}
			if periodOf[i] > periodOf[d] {
				return c.mayBeUnseenAfter(c.history[d], r)
			}
			return c.mayBeUnseenAfter(r, c.history[d])
		})
		if found < 0 || !r.Stands() || !measured && !showsPresence(r) && !r.Admits() && !c.arrives(r, false) || c.names.filed[r] != nil || c.isSettled(r) {
			continue
		}
		if !isVitals(r) { // see thinVitals
			stay.Doubtful = append(stay.Doubtful, r)
		}
		discharge := c.history[discharges[found]]
		if c.Death == nil && left != nil && (left == discharge || !c.surelyAfter(left, r) || !c.surelyAfter(left, discharge)) {
			last.unfiled = append(last.unfiled, r)
			last.mayBePaperwork = last.mayBePaperwork || !isVitals(r)
		}
	}
}

// afterTheirDischarges moves each return that staff have confirmed past the discharges that only its unchecked clock puts
// after it. It would otherwise take their stays' arrivals with it.
func (c *Chart) afterTheirDischarges(landmarks record.History) record.History {
	returns := slices.DeleteFunc(slices.Clone(landmarks), func(r *record.Record) bool { return c.names.filed[r] != r || !r.UncheckedTime() })
	for _, r := range record.Tail(returns, record.LeastReach) {
		from := slices.Index(landmarks, r)
		for to := len(landmarks) - 1; to > from; to-- {
			if d := landmarks[to]; d.Kind == record.KindDischarge && c.MayBeLater(r, d) && c.knew(c.names.filings[r.ID], d) {
				landmarks = slices.Insert(slices.Delete(landmarks, from, from+1), to, r)
				break
			}
		}
	}
	return landmarks
}

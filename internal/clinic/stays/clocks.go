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
		// A fast clock can put these in the flowsheet of a later stay, even if they bring nobody back.
		measured := slices.Contains(measuredKinds, r.Kind) && stay.Discharge == nil && r.UncheckedTime()
		found := slices.IndexFunc(discharges, func(d int) bool {
			if hidden := measured && c.history[d] == left && c.MayBeLater(left, r); hidden || measured && !isVitals(r) {
				return hidden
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
		if len(landmarks[:from].Of(record.KindDischarge)) > 0 {
			continue // staff may only have meant that it follows that one
		}
		for to := len(landmarks) - 1; to > from; to-- {
			if d := landmarks[to]; d.Kind == record.KindDischarge && c.MayBeLater(r, d) && c.knew(c.names.filings[r.ID], d) {
				landmarks = slices.Insert(slices.Delete(landmarks, from, from+1), to, r)
				break
			}
		}
	}
	return landmarks
}

// FluidsInDoubt gives the records of fluids that only the doubtful clock of the last discharge puts on their side of it.
// The open stay's balance may lack them, or count them wrongly.
func (c *Chart) FluidsInDoubt() record.History {
	left := c.LastDischarge()
	if left == nil || c.Last().Discharge != nil || !left.OrderInDoubt() {
		return nil
	}
	return slices.DeleteFunc(c.history.Of(record.KindFluids), func(r *record.Record) bool {
		answered := c.names.filed[r] != nil || c.names.named(r) != nil && c.knew(r, left)
		return answered || !c.InLast(r) && c.existedBefore(r, left) || c.InLast(r) && c.WroteAfter(r, left) && !r.DoneEarlier()
	})
}

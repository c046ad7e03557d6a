package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
)

// StayKnownSince reports whether a chart that lacks the moves from before a time, in Unix milliseconds, can tell which
// care is of the present stay.
func (p *Patient) StayKnownSince(since int64) bool {
	return p.movesMatterFrom == 0 || p.movesMatterFrom >= since
}

// movesMatterFrom is when the first discharge was stamped after which an unseen move would change what is current, or
// zero. Such a move would have begun the stay sooner, or disputed the discharge.
func (p person) movesMatterFrom() int64 {
	w := p.passage()
	care := p.Of(record.KindTriage, record.KindOrder)
	for _, back := range record.Tail(w.returns, record.LeastReach) {
		between := func(r *record.Record) bool {
			return r.CareTime() > back.discharge.CareTime() && w.endOf(r) == back.discharge
		}
		if back.arrival == w.returns[len(w.returns)-1].arrival && (back.arrival.Kind == record.KindMove || slices.ContainsFunc(care, between)) {
			return max(1, min(back.discharge.Entry.Stamped*1000, back.discharge.Written()))
		}
	}
	return 0
}

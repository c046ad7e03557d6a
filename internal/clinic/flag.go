package clinic

import (
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
)

// rescore flags the patient, or takes the flag away, by their latest readings.
func (sum *Summary) rescore(table *earlywarning.Table) {
	sum.Flag = nil
	if score := table.Score(sum.Identity, sum.Readings); score.Level != "" && (sum.Discharged == "" || len(sum.ToSort) > 0) {
		sum.Flag = &score
	}
}

// TakeVitals brings the flag up to date with one more set of vital signs, which costs far less than folding the chart
// again. It does nothing, and answers false, if the set is not plainly the latest.
func (sum *Summary) TakeVitals(r *record.Record, table *earlywarning.Table) bool {
	if r.DoneEarlier() || r.ClockJumped() || sum.Discharged != "" || r.At() < sum.Readings.At() {
		return false
	}
	sum.Readings.Add(r)
	sum.rescore(table)
	return true
}

// Urgency is from 0 to 9, and is higher for those who come first on a board. A high flag comes before every triage
// category, and a medium one straight after red. Expectant patients keep their place, since that was a decision made
// in the knowledge of their signs.
func (sum Summary) Urgency() int {
	triage, red := stays.Urgency(sum.Triage.Category), stays.Urgency("red")
	var level earlywarning.Level
	if sum.Flag != nil && triage > stays.Urgency("grey") {
		level = sum.Flag.Level
	}
	switch {
	case level == earlywarning.High && triage == red:
		return red + 4
	case level == earlywarning.High:
		return red + 3
	case level == earlywarning.Medium && triage == red:
		return red + 2
	case triage == red:
		return red + 1
	case level == earlywarning.Medium:
		return red
	}
	return triage
}

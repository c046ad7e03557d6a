package scenario

import (
	"math"

	"lifeboat/internal/harness/drill/workload"
)

// turnoverBeforeS is the latest time of a change of staff that is part of the history. It leaves a server the day
// that it takes to miss a phone, and a shift more to repair what that held.
const turnoverBeforeS = -36 * 3600

// IsTurnover reports whether a step is one of staff coming or going, so long ago that it is no fault of the drill's day.
func (step Step) IsTurnover() bool {
	return (step.Do == PhoneJoins || step.Do == PhoneLost) && step.AtS <= turnoverBeforeS && step.Busiest == 0
}

// StayOf is when a phone is at the site, going by the changes of staff before some time. One that has not joined by
// then never is.
func (s *Scenario) StayOf(phone int, before float64) workload.Period {
	stay := workload.Period{From: math.Inf(-1), To: math.Inf(1)}
	if at, late := s.JoinsAt(phone); late && at >= before {
		stay.From = math.Inf(1)
	} else if late {
		stay.From = at
	}
	for _, step := range s.Timeline {
		if step.AtS < before && step.Do == PhoneLost && step.Phones.Has(phone) {
			stay.To = min(stay.To, step.AtS)
		}
	}
	return stay
}

// newcomers is how many phones join in the history in the place of one that leaves.
func (s *Scenario) newcomers() int {
	phones := map[Action]int{}
	for _, step := range s.Timeline {
		if step.IsTurnover() {
			phones[step.Do] += len(step.Phones.List(s.Phones.Count))
		}
	}
	return min(phones[PhoneJoins], phones[PhoneLost])
}

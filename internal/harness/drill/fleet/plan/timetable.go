package plan

import (
	"cmp"
	"math"
	"slices"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// A long outage is played in real time at each end, and the rest of it is squeezed. These are seconds.
const (
	outageEndS    = 10
	outageMiddleS = 20
)

// A Timetable turns real seconds since the fleet's start into a scenario's time, and back. It stands in for the
// drill's director: no machine waits for another, so one that is late is simply late.
type Timetable struct {
	knots []knot // between two, time runs evenly; outside them, at its real rate
	Lives []Life // of the servers that replace the first
}

type knot struct{ real, t float64 }

// A Life is one run of a server. Lives with the same name have the same disk.
type Life struct {
	Name         string
	FromS, ToS   float64 // real
	ClockOffsetS float64
}

func (p *Plan) timetable(s *scenario.Scenario) (tt Timetable) {
	zero := p.ZeroS()
	tt.knots = []knot{{p.EnrolS, -max(s.HistoryHours*3600, workload.LeadInS, zero)}, {p.EnrolS + p.HistoryS, -p.SettleS - p.LeadInS}}
	for _, step := range s.Timeline {
		switch last := len(tt.Lives) - 1; {
		case step.Do == scenario.ServerDies && last >= 0:
			tt.Lives[last].ToS = tt.Real(step.AtS)
		case step.Do == scenario.ServerStarts:
			if last < 0 && !p.RealOutage && step.AtS > 2*outageEndS+outageMiddleS {
				tt.knots = append(tt.knots, knot{zero + outageEndS, outageEndS}, knot{zero + outageEndS + outageMiddleS, step.AtS - outageEndS})
			}
			tt.Lives = append(tt.Lives, Life{Name: step.Server, FromS: tt.Real(step.AtS), ToS: math.Inf(1), ClockOffsetS: step.ClockOffsetS})
		}
	}
	return tt
}

// T is the scenario's time at a real one.
func (tt Timetable) T(realS float64) float64 {
	return tt.convert(realS, func(k knot) (float64, float64) { return k.real, k.t })
}

// Real is the real time of a scenario's.
func (tt Timetable) Real(t float64) float64 {
	return tt.convert(t, func(k knot) (float64, float64) { return k.t, k.real })
}

func (tt Timetable) convert(x float64, axes func(knot) (from, to float64)) float64 {
	x0, y0 := axes(tt.knots[0])
	for _, k := range tt.knots[1:] {
		x1, y1 := axes(k)
		if x0 <= x && x < x1 {
			return y0 + (x-x0)*(y1-y0)/(x1-x0)
		}
		if x >= x1 {
			x0 = x1
			y0 = y1
		}
	}
	return y0 + x - x0
}

// Last is the life of the server that is judged.
func (tt Timetable) Last() Life { return tt.Lives[len(tt.Lives)-1] }

// A Cue is the beginning or the end of a step.
type Cue struct {
	scenario.Step
	RealS  float64
	Begins bool
}

// Cues is the site's timeline, in order.
func (s *Site) Cues() (cues []Cue) {
	for _, step := range s.Timeline {
		cues = append(cues, Cue{step, s.Real(step.AtS), true})
		if step.ForS > 0 || step.Do == scenario.PhonePowerCut {
			cues = append(cues, Cue{step, s.Real(step.AtS + step.ForS), false})
		}
	}
	slices.SortStableFunc(cues, func(a, b Cue) int { return cmp.Compare(a.RealS, b.RealS) })
	return cues
}

// LostBefore lists the phones that the timeline has destroyed by a real time.
func (s *Site) LostBefore(realS float64) (phones []int) {
	for _, c := range s.Cues() {
		if c.Do == scenario.PhoneLost && c.RealS < realS {
			phones = append(phones, c.Phones.List(s.Phones.Count)...)
		}
	}
	return phones
}

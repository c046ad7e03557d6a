package scenario

import (
	"math"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/workload"
)

// Ward is the number of a phone's ward.
func (s *Scenario) Ward(phone int) int { return phone % s.Phones.Wards }

// RetentionOf is what a phone keeps.
func (s *Scenario) RetentionOf(phone int) Retention {
	for _, r := range s.Retention {
		if r.Phones.Has(phone) {
			return r
		}
	}
	return Retention{Phones: All, Scope: "site", MaxMB: defaultMaxMB}
}

// ChannelOf is the index of the channel that a phone starts on.
func (s *Scenario) ChannelOf(phone int) int {
	return slices.IndexFunc(s.Channels, func(c Channel) bool { return c.Phones.Has(phone) })
}

// SlowMbitS is a slow phone's rate on a channel, or 0 if the phone is not slow there.
func (s *Scenario) SlowMbitS(channel, phone int) float64 {
	for _, slow := range s.Channels[channel].SlowPhones {
		if slow.Phones.Has(phone) {
			return slow.MbitS
		}
	}
	return 0
}

// Presence is what a phone's shift has it doing at t. A powered phone has no shift.
func (s *Scenario) Presence(phone int, t float64) Presence {
	if s.Phones.Powered.Has(phone) {
		return Awake
	}
	for _, shift := range s.Shifts {
		if shift.Phones.Has(phone) {
			since := s.LocalHourAtZero + t/3600 - shift.StartHour
			if since-24*math.Floor(since/24) < shift.Hours {
				return Awake
			}
			return shift.OffShift
		}
	}
	return Awake
}

// JoinsAt says when a phone is first enrolled, if that is not at the start.
func (s *Scenario) JoinsAt(phone int) (t float64, late bool) {
	for _, step := range s.Timeline {
		if step.Phones.Has(phone) {
			return step.AtS, step.Do == PhoneJoins
		}
	}
	return 0, false
}

// Radio gives the settings of each channel, in order.
func (s *Scenario) Radio() (configs []radio.Config) {
	for _, c := range s.Channels {
		configs = append(configs, radio.Config{
			MbitS: c.MbitS, RTT: time.Duration(c.RTTMs * float64(time.Millisecond)), Loss: c.Loss,
			QueueBytes: int(c.QueueKB * 1024), Contention: c.ContentionPenalty, WifiServer: c.ServerLink == "wifi",
			Wifi: c.Wifi.radio(),
		})
	}
	return configs
}

func (w *Wifi) radio() *radio.Wifi {
	if w == nil {
		return nil
	}
	ms := func(n float64) time.Duration { return time.Duration(n * float64(time.Millisecond)) }
	return &radio.Wifi{
		Access: ms(w.AccessUs / 1000), SlowAccess: ms(w.SlowAccessUs / 1000), HeaderBytes: w.HeaderBytes,
		Collisions: w.Collisions, Aggregate: ms(w.AggregateMs), DozeAfter: ms(w.DozeAfterMs), Beacon: ms(w.DTIMMs),
	}
}

// Workload gives the built-in generator's settings. Only a phone that is in someone's hand writes.
func (s *Scenario) Workload() workload.Params {
	unused := make([][]workload.Period, s.Phones.Count)
	for phone := range unused {
		unused[phone] = s.outOfUse(phone)
	}
	return workload.Params{
		Seed: s.Seed, Events: s.Events, HistoryHours: s.HistoryHours, WritesPerS: s.WritesPerS, RunS: s.RunS,
		Phones: s.Phones.Count, Newcomers: s.newcomers(), Wards: s.Phones.Wards, Photos: s.Photos,
		Able: func(phone int, t float64) bool {
			return s.Presence(phone, t) == Awake &&
				!slices.ContainsFunc(unused[phone], func(p workload.Period) bool { return p.Has(t) })
		},
	}
}

// outOfUse lists the times in which the timeline keeps a phone from writing.
func (s *Scenario) outOfUse(phone int) (times []workload.Period) {
	_, gone := s.JoinsAt(phone)
	since := math.Inf(-1)
	for _, step := range s.Timeline {
		switch {
		case !step.Phones.Has(phone):
		case step.Do == PhoneAsleep:
			times = append(times, workload.Period{From: step.AtS, To: step.Until()})
		case step.Do == PhonePowerCut:
			times = append(times, workload.Period{From: step.AtS, To: step.AtS + step.ForS})
		case !gone && (step.Do == PhoneLost || step.Do == PhoneWiped):
			gone = true
			since = step.AtS
		case gone && (step.Do == PhoneJoins || step.Do == PhoneRestored):
			gone = false
			times = append(times, workload.Period{From: since, To: step.AtS})
		}
	}
	if gone {
		times = append(times, workload.Period{From: since, To: math.Inf(1)})
	}
	return times
}

// Outages lists the times in which no server runs.
func (s *Scenario) Outages() (times []workload.Period) {
	running := 1
	for _, step := range s.Timeline {
		switch step.Do {
		case ServerDies:
			running--
			if running == 0 {
				times = append(times, workload.Period{From: step.AtS, To: math.Inf(1)})
			}
		case ServerStarts:
			running++
			if running == 1 {
				times[len(times)-1].To = step.AtS
			}
		}
	}
	return times
}

package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	defaultMaxMB     = 16
	defaultQueueKB   = 256
	defaultFadeMbitS = 0.05
	defaultTailS     = 600 // the run goes on for this long after its last step
	defaultWatchS    = 600
	maxPhones        = 100_000
)

// blank has the defaults of the fields in which zero means something.
func blank() *Scenario {
	return &Scenario{
		Name: "drill", Seed: 1, LeadInS: 10, OutageRealS: leastOutageRealS, WatchS: defaultWatchS,
		Events: 20_000, HistoryHours: 72, WritesPerS: 5, Custody: true,
		Phones: Phones{Count: 24, Wards: 6},
		Sync:   Sync{PeriodS: 300, JitterS: 30, ScreenOnShare: 1, Background: true},
		Server: Server{Cores: 2, MemoryMiB: 1024, CPUSlowdown: 1},
	}
}

func (s *Scenario) fillDefaults() {
	s.Phones.Native = s.Phones.Native.orAll()
	if s.Phones.Powered.IsZero() {
		s.Phones.Powered = None
	}
	if s.Phones.Wired.IsZero() {
		s.Phones.Wired = None
	}
	for i := range s.Retention {
		r := &s.Retention[i]
		r.Phones = r.Phones.orAll()
		r.Scope = cmp.Or(r.Scope, "site")
		r.MaxMB = cmp.Or(r.MaxMB, defaultMaxMB)
	}
	for i := range s.Shifts {
		h := &s.Shifts[i]
		h.Phones = h.Phones.orAll()
		h.Hours = cmp.Or(h.Hours, 12)
		h.OffShift = cmp.Or(h.OffShift, Dozing)
	}
	if len(s.Channels) == 0 {
		s.Channels = []Channel{{MbitS: 20, RTTMs: 5}}
	}
	for i := range s.Channels {
		c := &s.Channels[i]
		c.Name = cmp.Or(c.Name, fmt.Sprint("channel-", i))
		c.Phones = c.Phones.orAll()
		c.QueueKB = cmp.Or(c.QueueKB, defaultQueueKB)
		c.ServerLink = cmp.Or(c.ServerLink, "wired")
		if c.Wifi != nil {
			c.Wifi.SlowAccessUs = cmp.Or(c.Wifi.SlowAccessUs, c.Wifi.AccessUs)
		}
	}
	s.fillTimeline()
}

func (s *Scenario) fillTimeline() {
	slices.SortStableFunc(s.Timeline, func(a, b Step) int { return cmp.Compare(a.AtS, b.AtS) })
	latest := FirstServer
	started := 1
	end := 0.0
	for i := range s.Timeline {
		step := &s.Timeline[i]
		if step.Do == ServerStarts {
			if step.Server == "" && step.Disk != "own" {
				step.Server = string(rune('A' + started))
			}
			latest = cmp.Or(step.Server, latest)
			started++
		}
		s.fillStep(step, latest)
		end = max(end, step.AtS+step.ForS)
	}
	s.RunS = cmp.Or(s.RunS, end+defaultTailS)
}

func (s *Scenario) fillStep(step *Step, latestServer string) {
	switch step.Do {
	case ServerStarts:
		step.Server = latestServer
		step.Disk = cmp.Or(step.Disk, "blank")
		step.Address = cmp.Or(step.Address, "same")
	case ServerDies:
		step.Server = cmp.Or(step.Server, latestServer)
		step.Disk = cmp.Or(step.Disk, "destroyed")
	case ServerBackup, ServerDiskFull:
		step.Server = cmp.Or(step.Server, latestServer)
	case ChannelDown, ChannelDegraded:
		step.Channel = cmp.Or(step.Channel, s.Channels[0].Name)
	case PhoneCorrupted:
		step.Mode = cmp.Or(step.Mode, "bit_flips")
		step.Amount = cmp.Or(step.Amount, 1)
	case PhoneFades:
		step.MbitS = cmp.Or(step.MbitS, defaultFadeMbitS)
	case ForeignPhones:
		step.Count = cmp.Or(step.Count, 1)
	case ChartReads:
		step.PerS = cmp.Or(step.PerS, 1)
	case PhoneJoins: // newcomers may be numbered on from the site's own phones
		for _, r := range step.Phones.strides {
			if r.to < maxPhones {
				s.Phones.Count = max(s.Phones.Count, r.to+1)
			}
		}
	}
}

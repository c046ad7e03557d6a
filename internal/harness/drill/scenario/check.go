package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/harness/drill/workload"
)

const (
	maxSeconds = 1e8 // three years
	maxLoss    = 0.99
	maxMbitS   = 1e9
	minMbitS   = 0.001
	// A shorter stretch of an outage has too few writes for a percentile.
	leastOutageRealS = 20
)

// A checker collects every fault of a scenario, each with the place that it is in.
type checker struct {
	where  string
	faults []error
}

func (c *checker) require(ok bool, format string, args ...any) {
	if !ok {
		c.faults = append(c.faults, errors.New(c.where+fmt.Sprintf(format, args...)))
	}
}

func (c *checker) between(field string, value, low, high float64) {
	c.require(low <= value && value <= high, "%s is %.10g; it must be from %.12g to %.12g", field, value, low, high)
}

func (c *checker) oneOf(field, value string, allowed ...string) {
	c.require(slices.Contains(allowed, value), "%s is %q; it must be one of: %s", field, value, strings.Join(allowed, ", "))
}

// rate checks a setting in which 0 is no limit, or no change.
func (c *checker) rate(mbitS float64) {
	if mbitS != 0 {
		c.between("mbit_s", mbitS, minMbitS, maxMbitS)
	}
}

func (s *Scenario) check() error {
	c := &checker{}
	s.checkNumbers(c)
	if len(c.faults) == 0 { // the rest loops over the phones
		s.checkPhones(c)
		s.checkChannels(c)
		s.checkTimeline(c)
	}
	return errors.Join(c.faults...)
}

func (s *Scenario) checkNumbers(c *checker) {
	c.between("run_s", s.RunS, 0, maxSeconds)
	c.between("lead_in_s", s.LeadInS, 0, maxSeconds)
	if s.OutageRealS != 0 {
		c.between("outage_real_s", s.OutageRealS, leastOutageRealS, maxSeconds)
	}
	c.between("watch_s", s.WatchS, 0, maxSeconds)
	c.between("events", float64(s.Events), 0, 1e9)
	c.between("played_hours", s.PlayedHours, 0, s.HistoryHours)
	c.between("history_hours", s.HistoryHours, 0, maxSeconds/3600)
	c.between("writes_per_s", s.WritesPerS, 0, 1e6)
	c.between("photos.per_day", s.Photos.PerDay, 0, 1e6)
	if s.Photos.PerDay > 0 {
		c.between("photos.kb", s.Photos.KB, 0.001, workload.LargestPhotoKB)
	}
	c.between("phones.count", float64(s.Phones.Count), 1, maxPhones)
	c.between("phones.wards", float64(s.Phones.Wards), 1, maxPhones)
	c.between("sync.period_s", s.Sync.PeriodS, 0.1, maxSeconds)
	c.between("sync.jitter_s", s.Sync.JitterS, 0, maxSeconds)
	c.between("sync.screen_on_share", s.Sync.ScreenOnShare, 0, 1)
	c.between("local_hour_at_zero", s.LocalHourAtZero, 0, 24)
	c.between("server.cores", float64(s.Server.Cores), 1, 1024)
	c.between("server.cpu_slowdown", s.Server.CPUSlowdown, 1, 100)
	c.between("server.memory_mib", float64(s.Server.MemoryMiB), 16, 1<<24)
	c.between("server.fsync_ms", s.Server.FsyncMs, 0, 60_000)
	if s.Server.DiskMBS != 0 {
		c.between("server.disk_mb_s", s.Server.DiskMBS, 0.01, 1e6)
	}
	c.between("server.page_size", float64(s.Server.PageSize), 0, 1<<16)
}

func (s *Scenario) checkPhones(c *checker) {
	for i, r := range s.Retention {
		c.where = fmt.Sprintf("retention[%d]: ", i)
		c.oneOf("scope", r.Scope, "site", "ward", "touched")
		c.between("max_mb", r.MaxMB, 0, 1e9)
		c.between("max_age_h", r.MaxAgeH, 0, 1e6)
	}
	for i, h := range s.Shifts {
		c.where = fmt.Sprintf("shifts[%d]: ", i)
		c.between("start_hour", h.StartHour, 0, 24)
		c.between("hours", h.Hours, 0, 24)
		c.oneOf("off_shift", string(h.OffShift), string(Awake), string(Dozing), string(Away))
	}
}

func (s *Scenario) checkChannels(c *checker) {
	for i, ch := range s.Channels {
		c.where = fmt.Sprintf("channels[%d]: ", i)
		c.require(slices.Index(s.channelNames(), ch.Name) == i, "the name %q is taken", ch.Name)
		c.rate(ch.MbitS)
		c.between("rtt_ms", ch.RTTMs, 0, 60_000)
		c.between("loss", ch.Loss, 0, maxLoss)
		c.between("queue_kb", ch.QueueKB, 0, 1e6)
		c.between("contention_penalty", ch.ContentionPenalty, 0, 100)
		c.oneOf("server_link", ch.ServerLink, "wired", "wifi")
		if ch.Wifi != nil {
			ch.Wifi.check(c)
		}
		for _, slow := range ch.SlowPhones {
			c.between("slow_phones.mbit_s", slow.MbitS, minMbitS, maxMbitS)
		}
	}
	c.where = "channels: "
	for phone := range s.Phones.Count {
		if s.ChannelOf(phone) < 0 {
			c.require(false, "phone %d is on none of them", phone)
			return
		}
	}
}

func (w *Wifi) check(c *checker) {
	c.between("wifi.access_us", w.AccessUs, 0, 1e6)
	c.between("wifi.slow_access_us", w.SlowAccessUs, 0, 1e6)
	c.between("wifi.header_bytes", float64(w.HeaderBytes), 0, 1e4)
	c.between("wifi.collisions", w.Collisions, 0, 100)
	c.between("wifi.aggregate_ms", w.AggregateMs, 0, 1000)
	c.between("wifi.doze_after_ms", w.DozeAfterMs, 0, 1e6)
	c.between("wifi.dtim_ms", w.DTIMMs, 0, 60_000)
	c.require(w.DozeAfterMs == 0 || w.DTIMMs > 0, "wifi.doze_after_ms needs a dtim_ms, at which a dozing phone wakes")
}

func (s *Scenario) channelNames() (names []string) {
	for _, c := range s.Channels {
		names = append(names, c.Name)
	}
	return names
}

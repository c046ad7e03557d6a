package scenario

import (
	"strconv"

	"lifeboat/internal/harness/drill/workload"
)

// A Scenario is a whole drill. One from Load, Parse, Default or Draw is valid, and has its defaults filled in.
type Scenario struct {
	Name    string  `json:"name"`
	Seed    uint64  `json:"seed"`
	RunS    float64 `json:"run_s"`
	LeadInS float64 `json:"lead_in_s"` // played in real time before the first fault
	// OutageRealS is how much of an outage is played in real time, to measure copying between phones. 0 measures none.
	OutageRealS float64 `json:"outage_real_s"`
	// WatchS is the most real time that is played from a server's start, for the screens and the board to come right.
	WatchS float64 `json:"watch_s"`

	Events       int             `json:"events"`
	HistoryHours float64         `json:"history_hours"`
	PlayedHours  float64         `json:"played_hours,omitempty"` // if set, the history before these last hours is grown
	WritesPerS   float64         `json:"writes_per_s"`
	Photos       workload.Photos `json:"photos,omitzero"`

	Phones          Phones      `json:"phones"`
	Retention       []Retention `json:"retention"`
	Custody         bool        `json:"custody"`
	Sync            Sync        `json:"sync"`
	Shifts          []Shift     `json:"shifts,omitempty"`
	LocalHourAtZero float64     `json:"local_hour_at_zero"`
	Channels        []Channel   `json:"channels"`
	Server          Server      `json:"server"`
	Timeline        []Step      `json:"timeline"` // in time order

	// Warnings are things in the file that have no effect, and may be mistakes.
	Warnings []string `json:"-"`
}

// Phones counts a site's phones, late joiners included, and its wards.
type Phones struct {
	Count int `json:"count"`
	Wards int `json:"wards"`
	// Native phones run outside a browser, so other phones can connect to them.
	Native Selector `json:"native"`
	// Powered phones are always on, whatever their shift and their screen, and are preferred as hubs.
	Powered Selector `json:"powered"`
	// Wired devices are on a cable to their access point, so their own hop takes no air.
	Wired Selector `json:"wired"`
}

// Retention is what some phones keep.
type Retention struct {
	Phones  Selector `json:"phones"`
	Scope   string   `json:"scope"` // site, ward or touched
	MaxMB   float64  `json:"max_mb"`
	MaxAgeH float64  `json:"max_age_h,omitempty"` // 0 leaves it to the product
	KeepAll bool     `json:"keep_all,omitempty"`  // every page stays readable, in place of shares
}

// Sync says how often phones copy, and how many are awake.
type Sync struct {
	PeriodS       float64 `json:"period_s"`
	JitterS       float64 `json:"jitter_s"`
	ScreenOnShare float64 `json:"screen_on_share"`
	// Background lets a phone sync with its screen off, as a native program can and a web app cannot.
	Background bool `json:"background"`
	// Quiet has native phones run the product's quiet mode while their screens are off, in place of a fixed rota of wakings.
	Quiet bool `json:"quiet,omitempty"`
}

// RunsQuietMode reports whether a phone's own engine says when it sleeps and wakes.
func (s *Scenario) RunsQuietMode(phone int) bool { return s.Sync.Quiet && s.Phones.Native.Has(phone) }

// A Shift is the hours in which some phones are in use.
type Shift struct {
	Phones    Selector `json:"phones"`
	StartHour float64  `json:"start_hour"`
	Hours     float64  `json:"hours"`
	OffShift  Presence `json:"off_shift"`
}

// Presence is what a phone's shift has it doing.
type Presence string

// The values of off_shift. On its shift, a phone is Awake.
const (
	Awake  Presence = "awake"
	Dozing Presence = "dozing"
	Away   Presence = "away"
)

// A Channel is one radio channel, and the phones that start on it.
type Channel struct {
	Name              string       `json:"name"`
	Phones            Selector     `json:"phones"`
	MbitS             float64      `json:"mbit_s"` // 0 is no limit
	RTTMs             float64      `json:"rtt_ms"`
	Loss              float64      `json:"loss"`
	QueueKB           float64      `json:"queue_kb"`
	ContentionPenalty float64      `json:"contention_penalty"`
	ServerLink        string       `json:"server_link"` // wired or wifi
	SlowPhones        []SlowPhones `json:"slow_phones,omitempty"`
	Wifi              *Wifi        `json:"wifi,omitempty"`
}

// Wifi is what frames cost on a channel. radio.Wifi explains each field.
type Wifi struct {
	AccessUs     float64 `json:"access_us"`
	SlowAccessUs float64 `json:"slow_access_us"`
	HeaderBytes  int     `json:"header_bytes"`
	Collisions   float64 `json:"collisions"`
	AggregateMs  float64 `json:"aggregate_ms"`
	DozeAfterMs  float64 `json:"doze_after_ms"` // 0 is never
	DTIMMs       float64 `json:"dtim_ms"`
}

// SlowPhones are phones whose bytes hold the whole channel at a lower rate.
type SlowPhones struct {
	Phones Selector `json:"phones"`
	MbitS  float64  `json:"mbit_s"`
}

// Server is the machine that each server runs on.
type Server struct {
	Cores     int     `json:"cores"`
	MemoryMiB int     `json:"memory_mib"`
	FsyncMs   float64 `json:"fsync_ms"`
	DiskMBS   float64 `json:"disk_mb_s,omitempty"` // 0 is no limit
	PageSize  int     `json:"page_size,omitempty"` // 0 is the product's own
	// CPUSlowdown is how many times slower than this machine's each of its cores is.
	CPUSlowdown float64 `json:"cpu_slowdown"`
}

// PhoneName is the name under which phone n is enrolled.
func PhoneName(n int) string { return "phone-" + strconv.Itoa(n) }

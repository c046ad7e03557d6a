package scenario

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// FirstServer runs from the start.
const FirstServer = "A"

// An Action is what a step does.
type Action string

// The actions of a timeline.
const (
	ServerDies          Action = "server_dies"
	ServerStarts        Action = "server_starts"
	ServerBackup        Action = "server_backup"
	ServerDiskFull      Action = "server_disk_full"
	ChannelDown         Action = "channel_down"
	ChannelDegraded     Action = "channel_degraded"
	Partition           Action = "partition"
	PhoneChangesSide    Action = "phone_changes_side"
	DropReplies         Action = "drop_replies"
	PhoneAsleep         Action = "phone_asleep"
	PhoneOffline        Action = "phone_offline"
	PhoneBlackholed     Action = "phone_blackholed"
	PhoneFrozen         Action = "phone_frozen"
	PhoneFades          Action = "phone_fades"
	PhonePowerCut       Action = "phone_power_cut"
	PhoneLost           Action = "phone_lost"
	PhoneWiped          Action = "phone_wiped"
	PhoneJoins          Action = "phone_joins"
	PhoneBackup         Action = "phone_backup"
	PhoneRestored       Action = "phone_restored"
	PhoneCorrupted      Action = "phone_corrupted"
	PhoneClock          Action = "phone_clock"
	PhoneStorageSqueeze Action = "phone_storage_squeeze"
	PhoneRoams          Action = "phone_roams"
	OperatorWritesOff   Action = "operator_writes_off"
	ForeignPhones       Action = "foreign_phones"
	ChartReads          Action = "chart_reads"
)

// Actions lists every action.
var Actions = []Action{
	ServerDies, ServerStarts, ServerBackup, ServerDiskFull, ChannelDown, ChannelDegraded, Partition, PhoneChangesSide,
	DropReplies, PhoneAsleep, PhoneOffline, PhoneBlackholed, PhonePowerCut, PhoneLost, PhoneWiped, PhoneJoins,
	PhoneBackup, PhoneRestored, PhoneCorrupted, PhoneClock, PhoneStorageSqueeze, PhoneRoams, OperatorWritesOff,
	ForeignPhones, ChartReads, PhoneFades, PhoneFrozen,
}

func (a Action) takesPhones() bool {
	return strings.HasPrefix(string(a), "phone_") || a == DropReplies || a == OperatorWritesOff
}

// A Step is one line of a timeline. Each action uses only some of the fields.
type Step struct {
	AtS  float64 `json:"at_s"`
	Do   Action  `json:"do"`
	ForS float64 `json:"for_s,omitempty"` // 0 lasts to the end; after a power cut, it is a restart at once

	Server       string  `json:"server,omitempty"`
	Disk         string  `json:"disk,omitempty"`
	Address      string  `json:"address,omitempty"`
	OrAtProgress float64 `json:"or_at_progress,omitempty"`
	ClockOffsetS float64 `json:"clock_offset_s,omitempty"`
	Image        string  `json:"image,omitempty"`

	Channel string  `json:"channel,omitempty"`
	MbitS   float64 `json:"mbit_s,omitempty"`
	Loss    float64 `json:"loss,omitempty"`
	Sides   []Side  `json:"sides,omitempty"`
	Side    int     `json:"side,omitempty"` // from 0, in the last partition's list

	Phones  Selector `json:"phones,omitzero"`
	Busiest int      `json:"busiest,omitempty"` // only so many of Phones: those that are sending most just then
	// ButNeeded spares as many counted phones, drawn at random, as the last server to die said are enough.
	ButNeeded bool    `json:"but_needed,omitempty"`
	Draw      uint32  `json:"draw,omitempty"` // another number spares other phones of the same site
	CopyOf    *Phone  `json:"copy_of,omitempty"`
	Mode      string  `json:"mode,omitempty"`
	Amount    float64 `json:"amount,omitempty"`
	OffsetS   float64 `json:"offset_s,omitempty"`
	MaxMB     float64 `json:"max_mb,omitempty"`
	Count     int     `json:"count,omitempty"`
	PerS      float64 `json:"per_s,omitempty"`
}

// Until is when a step that lasts is over.
func (s Step) Until() float64 {
	if s.ForS == 0 {
		return math.Inf(1)
	}
	return s.AtS + s.ForS
}

// A Side of a partition is servers and phones that can still reach each other.
type Side struct {
	Servers []string `json:"servers,omitempty"`
	Phones  Selector `json:"phones,omitzero"`
}

// A Phone is one phone's number.
type Phone int

// UnmarshalJSON accepts 7, "7" and "phone-7".
func (p *Phone) UnmarshalJSON(text []byte) error {
	n, err := strconv.Atoi(strings.TrimPrefix(strings.Trim(string(text), `"`), "phone-"))
	if err != nil {
		return fmt.Errorf("%s is not a phone's number", text)
	}
	*p = Phone(n)
	return nil
}

package control

import (
	"runtime"
	"slices"
	"time"

	"lifeboat/internal/core/server"
)

// Health is a site's state, fit to be sent to headquarters. Each field is copied by name, and is a number, a state, an
// address or one of the program's own sentences. So nothing that staff have typed, but the site's name, can be in it.
type Health struct {
	Site    string       `json:"site"`
	Made    time.Time    `json:"made"`
	System  string       `json:"system"`
	Release string       `json:"release"`
	State   server.State `json:"state"`

	Warnings []string `json:"warnings"`
	// Counts has the figures of the status, by name.
	Counts    map[string]int64 `json:"counts"`
	RoomUntil string           `json:"room_until,omitempty"`
	USB       string           `json:"usb_copy,omitempty"`
	Spares    []string         `json:"spares,omitempty"`
	Standbys  []server.Standby `json:"standbys,omitempty"`
}

// HealthOf picks from a status and an exposure, which is zero on a server that hears no phones.
func HealthOf(st Status, x server.Exposure, release string) Health {
	online := slices.DeleteFunc(slices.Clone(st.Phones), func(p server.PhoneStatus) bool { return !p.Online })
	h := Health{
		Site: st.Site, Made: time.Now().UTC().Truncate(time.Second), System: runtime.GOOS + "-" + runtime.GOARCH, Release: release,
		State: st.Now(), RoomUntil: x.RoomUntil, Spares: st.Role.Spares, Standbys: st.Standbys,
		Counts: map[string]int64{
			"events": int64(st.Events), "missing": int64(st.Missing), "unsafe": int64(st.Unsafe), "thin": int64(st.Thin.Entries),
			"for_review": int64(st.ForReview), "exceptions": int64(len(st.Except)), "pending": int64(len(st.Pending)), "damage": int64(len(st.Damage)),
			"phones": int64(len(st.Phones)), "phones_online": int64(len(online)), "phones_unheard": int64(len(st.Unheard)),
			"phones_needed": int64(x.PhonesNeeded), "phones_counted": int64(x.PhonesCounted), "waiting_for_phones": int64(st.WaitingForPhones),
			"lost_with_server": int64(x.Server), "lost_with_two_phones": int64(x.TwoPhones),
			"history_bytes": x.Room.History, "capacity_bytes": x.Room.Capacity,
			"disk_free_bytes": int64(st.Role.DiskFree), "disk_total_bytes": int64(st.Role.DiskTotal),
		},
	}
	warnings := slices.Concat(st.Role.Warnings, x.Warnings, []string{x.Room.Warning, st.Thin.Warning})
	h.Warnings = slices.DeleteFunc(warnings, func(warning string) bool { return warning == "" })
	if usb := st.Role.USB; usb != nil {
		h.USB = string(usb.State)
	}
	return h
}

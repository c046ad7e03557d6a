package roster

import (
	"encoding/hex"

	"lifeboat/internal/model/event"
)

// The names of the site's settings.
const (
	SettingZone        = "zone"         // a name in the IANA time zone database
	SettingDrugClasses = "drug-classes" // the table for warnings of allergy
	SettingDrugs       = "drugs"        // the site's own drugs, with their other names and maximum doses
	SettingReportItems = "report-items" // the table of the daily report's items
	SettingScores      = "scores"       // the table of early warning scores
	SettingBeds        = "beds"         // the table of each ward's beds
	SettingTests       = "tests"        // the table of tests that staff can request, with their critical limits
	SettingOrderSets   = "order-sets"   // the table of drugs that are given or ordered together
	SettingAbsentAfter = "absent-after" // how long a phone may be silent and still count, such as 24h
	SettingWiFi        = "wifi"         // the Wi-Fi's name, a line break, and its password
	SettingServerName  = "server "      // and then a server's key, in hex
	SettingMirrors     = "mirrors"      // the addresses at which the leader calls its mirrors, with spaces between
	SettingMachine     = "machine "     // and then a server's key: what that calls itself
	SettingIsMirror    = "is-mirror "   // and then a server's key: not empty if it was first met as a mirror
	SettingRecovered   = "site-lost"    // the last recovery from a raid, under the kit's signature
	SettingHandoverKey = "handover-key" // in hex, the public key to which phones encrypt a handover file
)

// MaxSetting is the most bytes in a setting's value. Every phone keeps every value that a setting has had.
const MaxSetting = 16 << 10

// A Setting is one choice that holds for the whole site. The roster carries it, so it outlives the server.
type Setting struct {
	_           struct{} `cbor:",toarray"`
	Name, Value string
	// Default is set on a value that no operator chose. It replaces nothing.
	Default bool
}

// isChosen is false for a value that a server sets by itself.
func (s *Setting) isChosen() bool { return !s.Default && s.Name != SettingHandoverKey }

func (r *Roster) set(at event.Position, c *Change) {
	if r.settings == nil {
		r.settings = map[string]string{}
	}
	switch s := c.Set; {
	case s.isChosen():
		r.settings[s.Name] = r.say(subject{about: aboutSetting, name: s.Name}, wordOf(at, c, s.Value, 0)).value
	case !s.Default || r.settings[s.Name] == "":
		r.settings[s.Name] = s.Value
	}
}

// Setting is the value of a setting, or empty if it has none.
func (r *Roster) Setting(name string) string { return r.settings[name] }

// HandoverKey is the public key whose secret half every server of the kit in force has.
func (r *Roster) HandoverKey() (key [32]byte, ok bool) {
	for _, act := range r.kitChanges {
		if c := act.Change.KitChange; c.Lineage == r.kit {
			return c.HandoverKey, true
		}
	}
	raw, err := hex.DecodeString(r.Setting(SettingHandoverKey))
	if err != nil || len(raw) != len(key) {
		return key, false
	}
	return [32]byte(raw), true
}

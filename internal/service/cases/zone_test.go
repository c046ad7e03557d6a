package cases

import (
	"testing"
	"time"
)

type siteIn struct {
	Roster
	zone string
}

func (s siteIn) Zone() string { return s.zone }

func TestAStoredZoneThatOnlySomeMachinesKnowIsReadAsTheSharedOne(t *testing.T) {
	for stored, want := range map[string]string{"posix/Africa/Nairobi": "Africa/Nairobi", "localtime": time.Local.String()} {
		if got := ZoneOf(siteIn{zone: stored}).String(); got != want {
			t.Errorf("%s is read as %s", stored, got)
		}
	}
}

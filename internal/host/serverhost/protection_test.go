package serverhost

import (
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/host/usbcopy"
	"lifeboat/internal/model/unlock"
)

func TestEachLossOfProtectionIsNamed(t *testing.T) {
	noon := time.Unix(1_800_000_000, 0)
	standby := func(state server.StandbyState) []server.Standby {
		return []server.Standby{{State: state, Tried: noon, Lock: unlock.OwnKit}}
	}
	ready := standby(server.StandbyReady)
	for name, c := range map[string]struct {
		safeguards
		want wire.Troubles
	}{
		"a standby":                {safeguards{standbys: ready, free: 5e10, total: 1e11}, 0},
		"a spare":                  {safeguards{spare: true, aloneSince: noon}, 0},
		"in a rebuild":             {safeguards{rebuilding: true, aloneSince: noon}, 0},
		"neither":                  {safeguards{}, wire.NoStandby},
		"not tried lately":         {safeguards{standbys: standby(server.StandbyUntried)}, wire.NoStandby},
		"of another release":       {safeguards{standbys: standby(server.StandbyOutdated)}, wire.NoStandby},
		"99.8% full":               {safeguards{spare: true, free: 2e9, total: 1e12}, wire.DiskNearlyFull},
		"a small card":             {safeguards{spare: true, free: 1e8, total: 1e9}, wire.DiskNearlyFull},
		"the stick is out":         {safeguards{spare: true, usb: &usbcopy.Status{State: usbcopy.Absent}}, wire.StickOut},
		"its mount point is bare":  {safeguards{spare: true, usb: &usbcopy.Status{State: usbcopy.Current, SameDisk: true}}, wire.StickOut},
		"a spare took over":        {safeguards{standbys: ready, aloneSince: noon.Add(time.Hour)}, wire.SpareGone},
		"and a standby came since": {safeguards{standbys: ready, aloneSince: noon.Add(-time.Hour)}, 0},
	} {
		if got := c.judge(); got.troubles != c.want || (len(got.Warnings) == 0) != (c.want == 0) {
			t.Errorf("%s: got %b, with %q", name, got.troubles, got.Warnings)
		}
	}
}

func TestAServerOfAnotherReleaseIsNoSpare(t *testing.T) {
	for _, protocol := range []int{0, wire.Version - 1, wire.Version, wire.Version + 1} {
		if got := isSpare(peer.Sighting{Claim: peer.Claim{Protocol: protocol}}); got != (protocol == wire.Version) {
			t.Errorf("with protocol %d, it counts as a spare: %v", protocol, got)
		}
	}
}

func TestASpareWhoseDiskHasFailedIsMissedThoughAStandbyIsReady(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for ago, warnings := range map[time.Duration]int{time.Second: 2, time.Minute: 1} {
		g := safeguards{standbys: []server.Standby{{State: server.StandbyReady, Tried: now.Add(-time.Hour), Lock: unlock.OwnKit}}}
		spare := peer.Sighting{Claim: peer.Claim{Protocol: wire.Version, Standing: peer.Standing{DiskFailed: true}}, At: now.Add(-ago)}
		g.aloneSince = g.noteSpares([]peer.Sighting{spare}, now)
		if got := g.judge(); got.troubles != wire.SpareGone || len(got.Warnings) != warnings {
			t.Errorf("%v after it was seen: got %b, with %q", ago, got.troubles, got.Warnings)
		}
	}
}

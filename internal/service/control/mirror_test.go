package control

import (
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/serverhost"
)

func TestAMirrorStandsWorseThanItsLeaderOnlyIfItsCopyLacksMore(t *testing.T) {
	writtenOff := &wire.SiteStanding{State: "whole", Events: 10, Missing: 2, Caveats: &wire.Caveats{}}
	for name, c := range map[string]struct {
		told            *wire.SiteStanding
		events, missing int
		want            server.State
	}{
		"the same":          {writtenOff, 10, 2, server.Whole},
		"newer":             {writtenOff, 12, 2, server.Whole},
		"its end is lost":   {writtenOff, 9, 2, server.Gaps},
		"newer, with holes": {writtenOff, 11, 3, server.Gaps},
		"never told":        {nil, 10, 0, server.Rebuilding},
	} {
		own := server.Status{Events: c.events, Standing: server.Standing{Missing: c.missing}}
		if got := standingOfCopy(serverhost.MirrorCopy{Leaders: c.told, Connected: true, Online: true}, own); got.State != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAnUpgradedMirrorOutOfReachStillReportsAndVouchesForNothing(t *testing.T) {
	got := standingOfCopy(serverhost.MirrorCopy{}, server.Status{Events: 10})
	if got.State != server.CaughtUp || !got.AsOf.IsZero() || len(got.Except) != 2 {
		t.Errorf("got %+v", got)
	}
}

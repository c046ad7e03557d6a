package report

import (
	"testing"

	"lifeboat/internal/format/wire"
)

func TestAMirrorStandsWorseThanItsLeaderOnlyIfItsCopyLacksMore(t *testing.T) {
	writtenOff := &wire.SiteStanding{State: "whole", Events: 10, Missing: 2, Caveats: &wire.Caveats{}}
	for name, c := range map[string]struct {
		told            *wire.SiteStanding
		events, missing int
		want            State
	}{
		"the same":          {writtenOff, 10, 2, Whole},
		"newer":             {writtenOff, 12, 2, Whole},
		"its end is lost":   {writtenOff, 9, 2, Gaps},
		"newer, with holes": {writtenOff, 11, 3, Gaps},
		"never told":        {nil, 10, 0, Rebuilding},
	} {
		if got := (Mirrored{Told: c.told, Connected: true, Online: true}).Standing(Standing{Missing: c.missing}, c.events); got.State != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAnUpgradedMirrorOutOfReachStillReportsAndVouchesForNothing(t *testing.T) {
	got := Mirrored{}.Standing(Standing{}, 10)
	if got.State != CaughtUp || !got.AsOf.IsZero() || len(got.Except) != 2 {
		t.Errorf("got %+v", got)
	}
}

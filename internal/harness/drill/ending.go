package drill

import (
	"context"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/stage"
)

const (
	// lastServer is the server that the drill adds if the timeline leaves none running. No scenario can use the name.
	lastServer = "+witness"
	// lastPatience is how long the ending waits for a site that is getting nowhere.
	lastPatience = 10 * time.Second
)

// wrapUp stops the writes, and gives every phone that the last server has met, or could meet now, its say.
func (d *director) wrapUp(ctx context.Context) error {
	if d.everyLine {
		if err := d.AwaitWrites(ctx, d.Scenario.RunS+1); err != nil {
			return err
		}
	}
	if err := d.StopWriting(ctx); err != nil {
		return err
	}
	d.stoppedAt = d.Clock.T()
	witness := len(d.Live()) == 0
	switch {
	case witness:
		d.Note("no server was running at the end, so a blank one was started to judge what the phones hold")
		if err := d.begin(scenario.Step{Do: scenario.ServerStarts, Server: lastServer, Disk: "blank", Address: "same"}); err != nil {
			return err
		}
	case d.pressed():
		d.Note("run_s came in the middle of a rebuild, which was allowed to finish with no more writes")
	case d.Watching():
		d.Note("run_s came before the screens and the board were right, so they were watched with no more writes")
	}
	if err := d.FreeDisks(); err != nil {
		return err
	}
	d.CallRoll()
	for d.pressed() || !witness && d.Watching() || d.Clock.T() < d.realUntil {
		d.tended = d.Clock.T() // nobody else wakes now
		if err := d.tick(ctx); err != nil {
			return err
		}
	}
	if err := d.SetSkipping(true); err != nil {
		return err
	}
	return d.rest(ctx)
}

// rest waits until the phones are calm and the last server's standing has stopped changing.
func (d *director) rest(ctx context.Context) error {
	var before stage.Standing
	for changed := time.Now(); time.Since(changed) < lastPatience; {
		calm, err := d.Calm(ctx, lastPatience/2)
		if err != nil {
			return err
		}
		now := d.Standing(ctx)
		if now != before {
			before = now
			changed = time.Now()
		} else if calm && now.Settled {
			return nil
		}
		if err := drilltime.Pause(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
	d.Note("the site did not come to rest: %s", d.Unrest())
	return d.Crashed()
}

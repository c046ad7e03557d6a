package gauge

import (
	"testing"

	"lifeboat/internal/harness/drill/machine"
)

func TestTheBusiestMinuteIsOfRealTimeAlone(t *testing.T) {
	var w loopWatch
	var r Reading
	play := func(seconds int, share float64) {
		for range seconds {
			r = Reading{T: r.T + 1, Skipped: r.Skipped, Usage: machine.Usage{LoopSeconds: r.Usage.LoopSeconds + share}}
			w.observe(r)
		}
	}
	play(21, 1)
	if want := (BusiestMinute{Share: 1, OverS: 20}); w.busiest != want {
		t.Errorf("before a minute has passed it is %+v", w.busiest)
	}
	r.Skipped += 15
	play(100, 0.1)
	play(30, 0.9)
	play(100, 0.1)
	if want := (BusiestMinute{Share: 0.5, OverS: 60}); w.busiest != want {
		t.Errorf("it is %+v", w.busiest)
	}
}

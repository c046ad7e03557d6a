package directory

import (
	"testing"

	"lifeboat/internal/model/event"
)

func TestTheChartsThatHaveBeenQuietLongestAreLeftOut(t *testing.T) {
	at := func(seq uint32) event.Position { return event.Position{Term: 1, Seq: seq} }
	for _, c := range []struct{ active, quietKept uint32 }{{0, 4}, {10, 4}, {80, 10}, {95, 5}} {
		const all = 100
		var charts []candidate
		for i := range uint32(all) {
			charts = append(charts, candidate{size: leastQuiet / 4, last: at(i + 1)})
		}
		kept := withFewQuiet(charts, at(all+1-c.active))
		if want := c.active + c.quietKept; len(kept) != int(want) || kept[len(kept)-1].last != at(all+1-want) {
			t.Errorf("with %d active charts, %d are kept, want the newest %d", c.active, len(kept), want)
		}
	}
}

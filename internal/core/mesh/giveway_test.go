package mesh

import (
	"testing"
	"time"
)

func TestAnAddressThatAnswersAndNeverServesHoldsUpCopyingOnlyOnce(t *testing.T) {
	for name, c := range map[string]struct{ silence, want time.Duration }{
		"a frozen server, from the start": {silence: time.Second, want: 0},
		"a spare, after an outage":        {silence: time.Minute, want: giveWayFor},
	} {
		b := newBench()
		b.play(c.silence, func(Output) {})
		var heldUp time.Duration
		b.play(5*time.Minute, func(Output) {
			if b.ServerAnswers(b.time); b.givingWay() {
				heldUp += 100 * time.Millisecond
			}
		})
		if heldUp != c.want {
			t.Errorf("%s: copying was held up for %s, want %s", name, heldUp, c.want)
		}
	}
}

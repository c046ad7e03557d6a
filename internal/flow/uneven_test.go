package flow

import (
	"testing"
	"time"
)

func TestPhonesThatLookSlowOnAnUnevenLinkShareTheWindow(t *testing.T) {
	const short, long = 10 * time.Millisecond, 500 * time.Millisecond
	for _, c := range []struct {
		name            string
		shortest, usual time.Duration
		size, want      int
	}{
		{"copies on an uneven link", short, long, endless, 3},
		{"copies on a short link", short, short, endless, 1},
		{"copies on a long and steady link", long, long, endless, 1},
		{"uploads on an uneven link", short, long, Unknown, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, granted := &Window{limit: minLimit, typical: fastEnough}, 0
			for range 6 {
				speed := &Speed{}
				w.Greeted(0, speed, c.shortest)
				for range 4 {
					w.roundTrip(speed, c.usual)
				}
				w.measure(speed, 300*time.Millisecond, 1<<10, true)
				if w.Grant(0, w.Start(0, speed, c.size), false) > 0 {
					granted++
				}
			}
			if granted != c.want {
				t.Errorf("%d phones have a grant at once, want %d", granted, c.want)
			}
		})
	}
}

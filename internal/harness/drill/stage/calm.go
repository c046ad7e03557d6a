package stage

import (
	"context"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/drilltime"
)

// A bustle sums up what the awake phones are doing. While it changes, the site is getting somewhere.
type bustle struct {
	unsettled, unsafe, local int
	bytes                    int64
}

func (s *Stage) bustle() (b bustle) {
	live := s.Live()
	for _, p := range s.Phones {
		if !slices.ContainsFunc(live, p.Reaches) {
			continue
		}
		status, _ := p.Status()
		if !calm(status) {
			b.unsettled++
		}
		b.unsafe += status.Stamped
		b.local += status.Local
		b.bytes += status.Bytes
	}
	if len(live) > 0 {
		b.unsettled += int(s.errands.Load())
	}
	return b
}

func calm(s phone.Status) bool {
	return s.Online && s.Term != 0 && !s.Busy && !s.Syncing && s.Local == 0
}

// Calm waits until every awake phone that can reach a server is linked, and has nothing under way. It gives up, and
// returns false, once nothing has changed for as long as its patience.
func (s *Stage) Calm(ctx context.Context, patience time.Duration) (bool, error) {
	var last bustle
	for changed := time.Now(); time.Since(changed) < patience; {
		looked := time.Now()
		now := s.bustle()
		if now == last && now.unsettled == 0 {
			return true, nil
		}
		if now != last {
			last = now
			changed = time.Now()
		}
		if err := drilltime.Pause(ctx, max(5*time.Millisecond, time.Since(looked))); err != nil {
			return false, err
		}
	}
	return false, nil
}

package stage

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
)

const (
	// copyStep is how far the phones' timers are moved on at a time. It is the period of the product's own tick.
	copyStep = 250 * time.Millisecond
	// spreadStep is the same once only spread copies are left to make. They go by no timeout, so fewer steps will do.
	spreadStep = 4 * time.Second
	// copiedRest is how long nothing must change, once every write is copied, for the further copies to count as made.
	copiedRest = time.Second
	// copyPatience is the same while some are not. It outlasts the timeouts by which a phone gives up on a server or a hub.
	copyPatience = 15 * time.Second
	// postPatience is the same while posts wait. Those that are left after two batches are beyond the hop's airtime.
	postPatience = 3 * time.Second
	// quietAfter is how long, in real time, the air must be idle before the timers are moved on.
	quietAfter = 2 * time.Millisecond
)

// copyProgress sums up the copying among some phones. While it changes, they are getting somewhere.
type copyProgress struct{ uncopied, carried int }

// AwaitCopies lets the phones that have no server copy the writes of a hop, by the product's own code. They get no
// more time for that than the hop skipped, and no more airtime. What is left stays uncopied into the time that follows.
//
// With no server running, their timers are stepped through the skipped time. With one, timers cannot be moved, since
// links to it would time out, so the phones that are cut off from it copy in real time for as long as they make progress.
func (s *Stage) AwaitCopies(ctx context.Context) error {
	live := s.Live()
	phones := slices.DeleteFunc(slices.Clone(s.Phones), func(p *Phone) bool {
		state := p.state()
		return !state.present || !state.awake || state.offline || slices.ContainsFunc(live, p.linkable)
	})
	turned := false // the apps have asked for the care of the patients who came in this hop
	defer func() {
		if !turned {
			s.TurnApps()
		}
	}()
	if len(phones) < 2 {
		return nil
	}
	longestWait := copyStep
	if len(live) == 0 {
		// A holder checks hours of writes in one go here. If that time counted, its hub would take it for gone.
		defer s.Clock.HoldTimers()()
		longestWait = copyPatience
	}
	var last copyProgress
	var changed time.Duration
	for began, stepped := time.Now(), time.Duration(0); !s.Air.Exhausted(); {
		spent := time.Since(began) + stepped
		if now := progressOf(phones); now != last {
			last = now
			changed = spent
		}
		patience := copyPatience
		if last.uncopied == 0 || len(live) > 0 {
			patience = copiedRest
		}
		if len(live) == 0 && slices.ContainsFunc(phones, func(p *Phone) bool { return p.PostsWaiting() > 0 }) {
			patience = max(patience, postPatience)
		}
		if len(live) == 0 && !turned && spent-changed >= copiedRest {
			s.TurnApps()
			turned, changed = true, time.Since(began)+stepped
			continue
		}
		step := copyStep
		if len(live) == 0 && (turned && last.uncopied == 0 || spent-changed >= patience) && slices.ContainsFunc(phones, (*Phone).Spreading) {
			step, changed = min(spreadStep, max(copyStep, s.lastSkip-spent)), spent
		}
		if spent+step > s.lastSkip || spent-changed >= patience || len(live) > 0 && last.uncopied == 0 {
			return nil
		}
		stepped += s.age(step)
		if err := s.awaitQuiet(ctx, phones, longestWait); err != nil {
			return err
		}
	}
	return nil
}

// age lets the phones' timers see up to d of the skipped time that they have yet to, and returns how much that was.
func (s *Stage) age(d time.Duration) time.Duration {
	d = min(d, s.unaged)
	s.unaged -= d
	s.Clock.Age(d)
	return d
}

// CopySummary is one line on how the copying between phones is going.
func (s *Stage) CopySummary() string {
	sum := progressOf(s.Phones)
	return fmt.Sprintf("phones carry %d copies for others, and %d writes are not yet copied", sum.carried, sum.uncopied)
}

func progressOf(phones []*Phone) (sum copyProgress) {
	for _, p := range phones {
		status, _ := p.Status()
		sum.uncopied += status.Local + status.Stamped - status.Copied
		sum.carried += status.Carried + status.Spread
	}
	return sum
}

// awaitQuiet has the phones look at their timers, and waits until they have nothing more to say.
func (s *Stage) awaitQuiet(ctx context.Context, phones []*Phone, longest time.Duration) error {
	for _, p := range phones {
		p.Tick()
	}
	for began, before := time.Now(), int64(-1); time.Since(began) < longest && before != s.Traffic().Bytes(); {
		before = s.Traffic().Bytes()
		if err := drilltime.Pause(ctx, quietAfter); err != nil {
			return err
		}
		if err := each(phones, func(p *Phone) error { return p.Flush(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

package fleet

import (
	"context"
	"errors"
	"math"
	"time"

	"lifeboat/internal/drill/tempo"
	"lifeboat/internal/drill/workload"
)

const (
	liveBeat = 50 * time.Millisecond
	// historyBeat is how often a phone hands over its history. Each batch costs the server a seal and a receipt.
	historyBeat = time.Second
	// linesAhead lets the generator run while the phones enrol.
	linesAhead = 1 << 14
)

// A feed gives a crew's lines as they fall due.
type feed struct {
	lines <-chan workload.Event
	next  *workload.Event
}

// ownLines generates the site's whole workload, as every crew does, and keeps this crew's lines. After a power cut,
// those that fell due while the machine was off are never written.
func (c *crew) ownLines(ctx context.Context) *feed {
	lines, from := make(chan workload.Event, linesAhead), math.Inf(-1)
	if c.now() > c.Plan.EnrolS {
		from = c.site.T(c.now())
	}
	go func() {
		defer close(lines)
		for line := range workload.Generate(c.site.Workload()) {
			if line.Phone%len(c.site.Crews) == c.number && line.T >= from {
				select {
				case lines <- line:
				case <-ctx.Done():
					return
				}
			}
		}
	}()
	return &feed{lines: lines}
}

// until takes, by phone, the lines that are due before t and have been generated.
func (f *feed) until(t float64) map[int][]workload.Event {
	due := map[int][]workload.Event{}
	for {
		if f.next == nil && len(f.lines) > 0 {
			f.next = new(<-f.lines)
		}
		if f.next == nil || f.next.T >= t {
			return due
		}
		due[f.next.Phone], f.next = append(due[f.next.Phone], *f.next), nil
	}
}

func (c *crew) enter(due map[int][]workload.Event) {
	for n, lines := range due {
		c.phones[n].Enter(lines, false)
	}
}

// playHistory enrols the phones, has them write all that is due before the lead-in, and then sync once.
func (c *crew) playHistory(ctx context.Context, lines *feed) error {
	if c.now() > c.Plan.EnrolS {
		return nil
	}
	c.makePhones(true)
	if err := c.enrol(ctx); err != nil {
		return errors.Join(err, c.closePhones())
	}
	// Crews keep different beats, so that their batches do not all come at once.
	_ = c.await(ctx, c.Plan.EnrolS+historyBeat.Seconds()*float64(c.number)/float64(len(c.site.Crews)))
	written, settled := c.Plan.EnrolS+c.Plan.HistoryS, false
	for beat := time.Now(); c.now() < c.liveS() && ctx.Err() == nil; beat = beat.Add(historyBeat) {
		t := c.tick()
		if c.now() >= written {
			t = -c.Plan.LeadInS
		}
		due := lines.until(t)
		if c.enter(due); c.now() >= written && len(due) == 0 && !settled {
			if settled = c.unsettled(written) == 0; settled {
				c.say(c.site, "crew %d has settled", c.number)
			}
		}
		_ = tempo.Pause(ctx, min(time.Until(beat.Add(historyBeat)), time.Until(c.at(c.liveS())))) // the loop checks ctx
	}
	c.record.Unsettled = c.unsettled(written)
	for _, h := range c.phones {
		if status, _ := h.Status(); status.Enrolled {
			c.record.Enrolled++
		}
	}
	err := c.closePhones()
	c.diary.Settle()
	return err
}

// enrol starts the phones one by one, spread over the first half of the time for it.
func (c *crew) enrol(ctx context.Context) error {
	k, err := c.site.Kit(c.Start)
	for n := c.number; n < c.site.Phones.Count && err == nil; n += len(c.site.Crews) {
		if err = c.await(ctx, c.Plan.EnrolS/2*float64(n)/float64(c.site.Phones.Count)); err == nil {
			err = c.phones[n].Boot(new(c.site.Invitation(k.Site(), n)))
		}
	}
	return err
}

// unsettled counts the phones that have writes to hand over, or have not synced since the history was all written,
// and has each that can sync now.
func (c *crew) unsettled(writtenS float64) (count int) {
	since := c.clock.Epoch.Wall(c.site.T(writtenS + min(c.Plan.SettleS/4, 3*historyBeat.Seconds())))
	for _, h := range c.phones {
		status, _ := h.Status()
		if status.AsOf >= since && status.Local == 0 && !status.Syncing {
			continue
		}
		if count++; status.Local == 0 && !status.Syncing && c.clock.Now().Wall >= since {
			h.SyncNow()
		}
	}
	return count
}

package fleet

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/workload"
)

const (
	liveBeat = 50 * time.Millisecond
	// batchesPerS is how often a site's phones, together, hand over history. Each receipt brings the index of all
	// that is not yet safe, so many small batches at a thousand times the real rate would swamp the server.
	batchesPerS = 30
	// settleBeat is how often a crew looks to see whether its phones have synced.
	settleBeat = 500 * time.Millisecond
)

// A feed gives a crew's lines as they fall due.
type feed struct {
	lines <-chan workload.Event
	next  *workload.Event
}

// ownLines generates the site's whole workload, as every crew does, and keeps this crew's lines. After a power cut,
// those that fell due while the machine was off are never written.
func (c *crew) ownLines(ctx context.Context) *feed {
	// The generator runs well ahead: a crew that waited for it would then write several turns at once.
	lines := make(chan workload.Event, c.site.Events/len(c.site.Crews)/2)
	from := math.Inf(-1)
	if c.now() > c.Plan.EnrolS {
		from = c.site.T(c.now())
	}
	go func() {
		defer close(lines)
		for line := range workload.Generate(c.site.Workload()) { //nolint:errcheck // only a file of events can fail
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

// until takes, by phone, the lines that are due before t.
func (f *feed) until(t float64) map[int][]workload.Event {
	due := map[int][]workload.Event{}
	for {
		if f.next == nil {
			line, more := <-f.lines
			if !more {
				return due
			}
			f.next = &line
		}
		if f.next.T >= t {
			return due
		}
		due[f.next.Phone] = append(due[f.next.Phone], *f.next)
		f.next = nil
	}
}

// playHistory enrols the phones, has them write all that is due before the lead-in, and then sync once.
func (c *crew) playHistory(ctx context.Context, lines *feed) error {
	if c.now() > c.Plan.EnrolS {
		return nil
	}
	ctx, stop := context.WithDeadline(ctx, c.at(c.liveS()))
	defer stop()
	c.makePhones(true)
	if err := c.enrol(ctx); err != nil {
		return errors.Join(err, c.closePhones())
	}
	c.writeHistory(ctx, lines)
	syncS := c.Plan.EnrolS + c.Plan.HistoryS + min(c.Plan.SettleS/4, 3)
	before := map[int]int64{}
	for c.record.Unsettled = len(c.phones); c.record.Unsettled > 0 && drilltime.Pause(ctx, settleBeat) == nil; {
		if c.now() >= syncS {
			c.record.Unsettled = c.unsettled(before)
		}
	}
	c.say(c.site, "crew %d has %d phones still to settle", c.number, c.record.Unsettled)
	<-ctx.Done()
	for _, h := range c.phones {
		if status, _ := h.Status(); status.Enrolled {
			c.record.Enrolled++
		}
	}
	err := c.closePhones()
	c.diary.Settle()
	return err
}

// writeHistory plays the history in rounds. In each, all the site's phones take turns to write their part of it.
func (c *crew) writeHistory(ctx context.Context, lines *feed) {
	phones := float64(c.site.Phones.Count)
	rounds := math.Ceil(c.Plan.HistoryS * min(1, batchesPerS/phones))
	realS := func(round float64) float64 { return c.Plan.EnrolS + c.Plan.HistoryS*round/rounds }
	for round := 0.0; round < rounds; round++ {
		t := c.site.T(realS(round + 1))
		if round+1 == rounds {
			t = -c.Plan.LeadInS
		}
		due := lines.until(t)
		for _, n := range slices.Sorted(maps.Keys(due)) {
			if c.await(ctx, realS(round+float64(n)/phones)) == nil {
				c.phones[n].Enter(due[n], false)
			}
		}
	}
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

// unsettled counts the phones that have writes to hand over, or have not synced since. Each that can sync does.
// A sync shows as a change in how far a phone's copy reaches, which at a busy site stops short of the present.
func (c *crew) unsettled(before map[int]int64) (count int) {
	for n, h := range c.phones {
		status, _ := h.Status()
		if idle := status.Local == 0 && !status.Syncing; !idle {
			count++
		} else if asOf, asked := before[n]; !asked || asOf == status.AsOf {
			count++
			before[n] = status.AsOf
			h.SyncNow()
		}
	}
	return count
}

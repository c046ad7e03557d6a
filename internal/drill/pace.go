package drill

import (
	"context"
	"errors"
	"math"
	"time"

	"lifeboat/internal/drill/handset"
	"lifeboat/internal/drill/stage"
)

const (
	// shortHopS is short enough that no waking of a phone is stepped over.
	shortHopS = handset.WakeS / 2
	// hopsInGap is about how many hops cross a long gap between two steps.
	hopsInGap = 20
	// stalledAfter is how long a rebuild may fetch nothing, on a quiet channel, before the drill skips on regardless.
	stalledAfter = 20 * time.Second
	// backlogPause is how long the backlog may stand still before it is taken to be waiting for a sync.
	backlogPause = 5 * time.Second
	// lastWrites is the real time that follows a rebuild, so that no skip is added to the wait of a write at its end.
	lastWrites = 1500 * time.Millisecond
	// longestBacklog is the most real time that is given to the backlog after a rebuild.
	longestBacklog = 90 * time.Second
	// hopPatience is how long a hop waits for phones that are getting nowhere. After one that was in vain, the next
	// waits a quarter as long.
	hopPatience = time.Second
	// lastHopeS is how long after the last step the run goes on for a backlog that is still not safe.
	lastHopeS = 1000
)

// pace is what the director knows of whether time may be skipped.
type pace struct {
	rebuilds map[*stage.Server]*vigil
	restless bool // the last hop did not end in calm
	airtime  time.Duration
	looked   time.Time
	busyAt   time.Time // when the channels were last seen mostly in use
}

// A vigil is the watch on one rebuild.
type vigil struct {
	creditors  int       // awake phones that hold something which the server lacks
	newcomerAt time.Time // when that last rose
	stalled    bool
	rebuiltAt  time.Time
	backlogged bool // the backlog has stood still, so it no longer holds the drill in real time
}

func newPace() pace { return pace{rebuilds: map[*stage.Server]*vigil{}} }

// pressed reports whether some rebuild can get further with the phones that are awake, so that time must be real.
func (d *director) pressed() (pressed bool) {
	if since := time.Since(d.looked); since > time.Second {
		airtime := d.Airtime()
		if airtime-d.airtime > since/2 {
			d.busyAt = time.Now()
		}
		d.airtime, d.looked = airtime, time.Now()
	}
	for _, server := range d.Live() {
		if server.Gauge != nil {
			if d.rebuilds[server] == nil {
				d.rebuilds[server] = &vigil{}
			}
			pressed = d.fetching(server, d.rebuilds[server]) || d.securing(server, d.rebuilds[server]) || pressed
		}
	}
	return pressed
}

func (d *director) fetching(server *stage.Server, v *vigil) bool {
	creditors, opened := 0, server.Opened()
	for _, p := range d.Phones {
		if (!opened || server.Gauge.Owes(p.N)) && p.Reaches(server) {
			creditors++
		}
	}
	if creditors > v.creditors {
		v.newcomerAt = time.Now()
	}
	v.creditors = creditors
	patience := stalledAfter
	if v.stalled {
		patience = hopPatience
	}
	if creditors == 0 || min(server.Gauge.Idle(), time.Since(v.newcomerAt), time.Since(d.busyAt)) < patience {
		return creditors > 0
	}
	if !v.stalled {
		v.stalled = true
		d.Note("server %s fetched nothing for %s, though %d awake phones had more for it, so time was skipped", server.Name, patience, creditors)
	}
	return false
}

func (d *director) securing(server *stage.Server, v *vigil) bool {
	_, rebuilt := server.Gauge.Progress()
	unsafe, idle := server.Gauge.Backlog()
	if rebuilt && v.rebuiltAt.IsZero() {
		v.rebuiltAt = time.Now()
	}
	if !rebuilt || unsafe == 0 || v.backlogged {
		return time.Since(v.rebuiltAt) < lastWrites
	}
	overdue := time.Since(v.rebuiltAt) > longestBacklog
	if overdue {
		d.Note("%d writes were not safe %s after server %s had rebuilt; time was then skipped, so backlog_safe_s is too low", unsafe, longestBacklog, server.Name)
	}
	v.backlogged = overdue || min(idle, time.Since(d.busyAt)) > backlogPause
	return !v.backlogged
}

// awaited reports whether a server has yet to hear from a phone that will wake in time.
func (d *director) awaited() bool {
	for _, server := range d.Live() {
		if server.Last().Spare {
			continue
		}
		for _, p := range d.Phones {
			if (!p.Met(server) || server.Gauge != nil && server.Gauge.Owes(p.N)) && p.WillReach(server, d.Scenario.RunS) {
				return true
			}
		}
		if server.Gauge != nil && d.Clock.T() < d.lastCue+lastHopeS {
			if unsafe, _ := server.Gauge.Backlog(); unsafe > 0 {
				return true
			}
		}
	}
	return false
}

func (d *director) nothingLeft() bool {
	return (!d.everyLine || math.IsInf(d.NextWrite(), 1)) && !d.awaited()
}

// stride is how far one hop may go. It is short while a sleeper may be about to bring something, so that
// all_phones_s is right to within a hop, and grows with the time since the last step.
func (d *director) stride(t float64) float64 {
	gap := d.agenda.skipLimit(d.Scenario.RunS) - d.lastCue
	if d.awaited() {
		return max(shortHopS, min(gap/hopsInGap, (t-d.lastCue)/60))
	}
	return max(shortHopS, gap/hopsInGap)
}

// hop skips to a time. It makes every write and sync that was due on the way, with the radio's limits lifted, unless
// a phone has woken with something that a rebuild needs.
func (d *director) hop(ctx context.Context, to float64) error {
	if err := d.StopAt(to); err != nil {
		return err
	}
	if d.tend(d.Clock.T()); d.pressed() {
		return d.Run()
	}
	d.SetSkipping(true)
	if err := d.AwaitWrites(ctx, to); err != nil {
		return err
	}
	patience := hopPatience
	if d.restless {
		patience /= 4
	}
	calm, err := d.Calm(ctx, patience)
	d.restless, d.busyAt, d.airtime, d.looked = !calm, time.Time{}, d.Airtime(), time.Now()
	d.tell()
	d.SetSkipping(false)
	return errors.Join(err, d.Run())
}

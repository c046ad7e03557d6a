package drill

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/stage"
	"lifeboat/internal/model/event"
)

const (
	// shortHopS is short enough that no waking of a phone is stepped over.
	shortHopS = handset.WakeS / 2
	// hopsInGap is about how many hops cross a long gap between two steps.
	hopsInGap = 20
	// stalledAfter is how long a rebuild may fetch nothing, or make nothing safe, with the channel quiet and the
	// server's card idle, before the drill says so and skips on.
	stalledAfter = 20 * time.Second
	// jammedAfter is the same while either stays busy, as when the phones' own dials and searches fill the channel.
	jammedAfter = 5 * time.Minute
	// lastWrites is the real time that follows a rebuild, so that no skip is added to the wait of a write at its end.
	lastWrites = 1500 * time.Millisecond
	// hopPatience is how long a hop waits for phones that are getting nowhere. After one that was in vain, the next
	// waits a quarter as long.
	hopPatience = time.Second
	// lastHopeS is how long after the last step the run goes on for a backlog that is still not safe.
	lastHopeS = 1000
)

// pace is what the director knows of whether time may be skipped.
type pace struct {
	rebuilds map[*stage.Server]*rebuildWatch
	restless bool // the last hop did not end in calm
	airtime  time.Duration
	looked   time.Time
	busyAt   time.Time // when the channels were last seen mostly in use
}

// A rebuildWatch is the watch on one rebuild.
type rebuildWatch struct {
	creditors  int       // awake phones that hold something which the server lacks
	newcomerAt time.Time // when that last rose
	stalled    bool
	rebuiltAt  time.Time
	unsecured  bool      // its writes have stood still for stalledAfter
	fetched    int64     // bytes, as of the server's last reading
	fetchedAt  time.Time // when that last rose
}

// gathering reports whether a server that lacks something is still being sent history. Symbols that are too few to
// decode are owed to nobody yet, but a phone that goes off shift can hand them over only while it is here.
func (v *rebuildWatch) gathering(server *stage.Server) bool {
	last := server.Last()
	if last.Fetched > v.fetched {
		v.fetched = last.Fetched
		v.fetchedAt = time.Now()
	}
	return server.Gauge.Owed() && time.Since(v.fetchedAt) < hopPatience
}

// proving reports whether a server has all that its checkpoint covers, and is still decoding it. Reads of charts may be
// waiting for that, and a skip would be added to their times.
func proving(last gauge.Reading) bool {
	return last.Provisional || last.Verdict == checkpoint.Checking && last.State == string(server.Rebuilding)
}

func newPace() pace { return pace{rebuilds: map[*stage.Server]*rebuildWatch{}} }

// pressed reports whether some rebuild can get further with the phones that are awake, so that time must be real.
func (d *director) pressed() (pressed bool) {
	if since := time.Since(d.looked); since > time.Second {
		airtime := d.Traffic().Airtime
		if airtime-d.airtime > since/2 {
			d.busyAt = time.Now()
		}
		d.airtime = airtime
		d.looked = time.Now()
	}
	for _, server := range d.Live() {
		if server.Gauge != nil {
			if d.rebuilds[server] == nil {
				d.rebuilds[server] = &rebuildWatch{}
			}
			v := d.rebuilds[server]
			pressed = d.fetching(server, v) || d.securing(server, v) || v.gathering(server) || proving(server.Last()) || pressed
		}
	}
	return pressed
}

// atWork reports whether a server that has shown no progress for a time may just be waiting for the air or its card.
func (d *director) atWork(server *stage.Server, idle, patience time.Duration) bool {
	return min(idle, time.Since(d.busyAt), time.Since(server.CardBehindAt())) < patience && idle < jammedAfter
}

func (d *director) fetching(server *stage.Server, v *rebuildWatch) bool {
	creditors := 0
	opened := server.Opened()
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
	idle := min(server.Gauge.Idle(), time.Since(v.newcomerAt))
	if creditors == 0 || d.atWork(server, idle, patience) {
		return creditors > 0
	}
	if !v.stalled {
		v.stalled = true
		d.Note("server %s fetched nothing for %s, though %d awake phones had more for it, so time was skipped", server.Name, idle.Round(time.Second), creditors)
	}
	return false
}

// securing reports whether a write whose wait is being timed could become safe with the phones that are awake.
func (d *director) securing(server *stage.Server, v *rebuildWatch) bool {
	if _, rebuilt := server.Gauge.Progress(); rebuilt && v.rebuiltAt.IsZero() {
		v.rebuiltAt = time.Now()
	}
	if time.Since(v.rebuiltAt) < lastWrites {
		return true
	}
	waiting, idle := server.Gauge.Waiting()
	inReach := func(n int) bool { return d.Phones[n].Reaches(server) }
	if server.Last().Term == 0 || !slices.ContainsFunc(waiting, inReach) || d.InReach(server) < event.SafeCopies {
		return false
	}
	patience := stalledAfter
	if v.unsecured {
		patience = hopPatience
	}
	if d.atWork(server, idle, patience) {
		return true
	}
	if !v.unsecured {
		v.unsecured = true
		d.Note("server %s made no write of %d phones safe for %s, so time was skipped, and the waits for safe are rough", server.Name, len(waiting), patience)
	}
	return false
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
			if server.Gauge.Backlog() > 0 {
				return true
			}
		}
	}
	return false
}

func (d *director) nothingLeft() bool {
	return (!d.everyLine || math.IsInf(d.NextWrite(), 1)) && !d.awaited() && !d.callingRoll()
}

// callingRoll reports whether a server that has only just opened its term still says that it is rebuilding. One that
// hears few phones gives the others a sync period, and is judged on what it says after that.
func (d *director) callingRoll() bool {
	return slices.ContainsFunc(d.Live(), func(live *stage.Server) bool {
		rebuilding := live.Gauge != nil && live.Last().Term != 0 && live.Last().State == string(server.Rebuilding)
		return rebuilding && d.Clock.T() < live.Gauge.OpenedAt()+d.Scenario.Sync.PeriodS+shortHopS
	})
}

// stride is how far one hop may go. It is short while a sleeper may be about to bring something, so that
// all_phones_s is right to within a hop, and grows with the time since the last step.
func (d *director) stride(t float64) float64 {
	gap := d.agenda.skipLimit(d.Scenario.RunS) - d.lastCue
	if d.awaited() {
		return max(shortHopS, min(gap/hopsInGap, (t-d.lastCue)/60))
	}
	if len(d.Live()) == 0 { // a hop's writes spread in the next one, so the last hops before a step are short
		return max(shortHopS, min(gap/hopsInGap, (d.agenda.skipLimit(d.Scenario.RunS)-t)/2))
	}
	return max(shortHopS, gap/hopsInGap)
}

// hop skips to a time. It makes every write and sync that was due on the way, with the radio's limits lifted, unless
// a phone has woken with something that a rebuild needs. Copies between phones are made too, as far as the time allowed.
func (d *director) hop(ctx context.Context, to float64) error {
	if err := d.StopAt(to); err != nil {
		return err
	}
	d.tend(d.Clock.T())
	if d.pressed() {
		return d.Run()
	}
	if err := d.SetSkipping(true); err != nil {
		return err
	}
	if err := d.AwaitWrites(ctx, to); err != nil {
		return err
	}
	if err := d.AwaitCopies(ctx); err != nil {
		return err
	}
	patience := hopPatience
	if d.restless {
		patience /= 4
	}
	calm, err := d.Calm(ctx, patience)
	d.airtime = d.Traffic().Airtime
	d.restless = !calm
	d.busyAt = time.Time{}
	d.looked = time.Now()
	d.tell()
	return errors.Join(err, d.SetSkipping(false), d.Run())
}

package drill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/stage"
)

const (
	beat      = 5 * time.Millisecond
	tendEvery = 0.2 // seconds
)

// A director plays the timeline on a stage, in real time wherever time matters, and skipping the rest.
type director struct {
	*stage.Stage
	agenda    agenda
	everyLine bool // the run does not end while lines are left

	realUntil    float64 // nothing is skipped before this
	lastCue      float64
	tended       float64
	staggerUntil float64 // until when the drill, and not their own timers, starts the phones' syncs
	pace
	routine   *window // the ordinary day, just before the first fault
	outage    *window // nil if no outage is long enough to be measured
	stoppedAt float64 // when the writes stopped
	said      time.Time
	airSaid   airReading
}

func newDirector(s *stage.Stage, everyLine bool) *director {
	d := &director{Stage: s, everyLine: everyLine, realUntil: math.Inf(-1), pace: newPace()}
	d.agenda.add(cue{at: liveFrom(s.Scenario) + s.Scenario.Sync.PeriodS, do: d.openApps})
	d.agenda.holdAfterShock(s.Scenario)
	d.routine = d.agenda.measure(s, firstFault(s.Scenario), s.Scenario.LeadInS)
	if end, ok := outageWindowEnd(s.Scenario); ok {
		d.outage = d.agenda.measure(s, end, s.Scenario.OutageRealS)
	}
	_, steps := splitTimeline(s.Scenario)
	for _, step := range steps {
		if step.AtS <= s.Scenario.RunS {
			d.agenda.add(cue{at: step.AtS, lead: leadS, step: &step})
		}
	}
	return d
}

// run returns once the writes have stopped and the site has come to rest.
func (d *director) run(ctx context.Context, from float64, feed stage.Feed) error {
	d.lastCue = from
	d.tended = from
	d.staggerUntil = from + d.Scenario.Sync.PeriodS
	d.StartWriting(feed)
	if err := d.hop(ctx, from); err != nil {
		return err
	}
	if err := d.StartListening(); err != nil {
		return err
	}
	d.realUntil = from + hubTimingS(d.Scenario)
	for {
		if err := d.fire(ctx); err != nil {
			return err
		}
		t := d.Clock.T()
		idle := t >= d.realUntil && !d.pressed() && !d.Watching()
		if len(d.agenda) == 0 && (t >= d.Scenario.RunS || idle && d.nothingLeft()) {
			return d.wrapUp(ctx)
		}
		var err error
		limit := d.agenda.skipLimit(d.Scenario.RunS)
		to := min(limit, t+d.stride(t))
		d.Hurry(idle && to < limit)
		if idle && to > t {
			err = d.hop(ctx, to)
		} else {
			err = d.tick(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (d *director) openApps() error {
	d.Say("t=%.1f  opening the apps", d.Clock.T())
	return d.OpenApps()
}

// tick lets a moment of real time pass.
func (d *director) tick(ctx context.Context) error {
	if t := d.Clock.T(); t >= d.tended+tendEvery {
		d.tend(t)
	}
	d.tell()
	if err := d.Crashed(); err != nil {
		return err
	}
	return drilltime.Pause(ctx, beat)
}

func (d *director) tend(t float64) {
	d.Tend(d.tended, t, d.tended < d.staggerUntil)
	d.tended = t
}

// fire carries out every cue that is due.
func (d *director) fire(ctx context.Context) error {
	for i := d.due(); i >= 0; i = d.due() {
		c := d.agenda[i]
		d.agenda = slices.Delete(d.agenda, i, i+1)
		err := d.AwaitWrites(ctx, min(c.at, d.Clock.T()))
		if err == nil && c.step != nil {
			err = d.begin(*c.step)
		} else if err == nil {
			err = c.do()
		}
		d.lastCue = d.Clock.T()
		if err != nil {
			return err
		}
	}
	return nil
}

// due finds a cue whose time has come, or a death whose rebuild has got far enough.
func (d *director) due() int {
	t := d.Clock.T()
	passed := map[string]bool{}
	return slices.IndexFunc(d.agenda, func(c cue) bool {
		if c.at <= t || c.step == nil {
			return c.at <= t
		}
		first := !passed[c.step.Server] // it must not overtake another step on its server
		passed[c.step.Server] = true
		server := d.Named(c.step.Server)
		if !first || c.step.Do != scenario.ServerDies || c.step.OrAtProgress == 0 || server.Gauge == nil {
			return false
		}
		share, _ := server.Gauge.Progress()
		return share >= c.step.OrAtProgress
	})
}

// begin carries out a step, and puts its end on the agenda.
func (d *director) begin(step scenario.Step) error {
	d.Say("t=%.1f  %s", d.Clock.T(), describe(step))
	undo, err := d.Do(step)
	if err != nil {
		return fmt.Errorf("%s at %v s: %w", step.Do, step.AtS, err)
	}
	d.dwellOn(step.Do)
	if end := step.AtS + step.ForS; undo != nil && step.ForS > 0 && end <= d.Scenario.RunS {
		d.agenda.addEnd(cue{at: end, do: func() error {
			d.Say("t=%.1f  %s is over", d.Clock.T(), step.Do)
			defer d.dwellOn(step.Do)
			return undo()
		}})
	}
	return nil
}

func (d *director) dwellOn(action scenario.Action) {
	live := len(d.Live())
	if until := d.Clock.T() + dwell(action, live); live == 0 || until > d.realUntil {
		d.realUntil = until
	}
}

// tell says, now and then, how each rebuild is going, or else the copying between phones.
func (d *director) tell() {
	if time.Since(d.said) < 2*time.Second {
		return
	}
	d.said = time.Now()
	if len(d.Live()) == 0 {
		d.Say("t=%.1f  no server: %s", d.Clock.T(), d.CopySummary())
	}
	for _, server := range d.Live() {
		d.Say("t=%.1f  server %s: %s", d.Clock.T(), server.Name, server.Summary())
	}
	d.tellOfAir()
}

// An airReading is the traffic so far.
type airReading struct {
	t        float64
	airtime  time.Duration
	messages chatter.Table
}

// tellOfAir says what the channels have carried, after each stretch of real time.
func (d *director) tellOfAir() {
	const everyS = 10
	last, t := d.airSaid, d.Clock.T()
	unbroken := last.messages != nil && d.Clock.RanAt(last.t)
	if unbroken && t < last.t+everyS {
		return
	}
	d.airSaid = airReading{t: t, airtime: d.Traffic().Airtime, messages: d.Chatter.Since(nil)}
	if unbroken {
		share := (d.airSaid.airtime - last.airtime).Seconds() / (t - last.t) / float64(len(d.Channels))
		d.Say("t=%.1f  the air was %.0f%% full for %.0f s: %s", t, 100*share, t-last.t, d.Chatter.Since(last.messages).Heaviest())
	}
}

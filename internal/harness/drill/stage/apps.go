package stage

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/app"
)

const (
	// An app's page rests this long between turns, as web/app/rest.js has it: briskly while staff are at it.
	briskRest     = 250 * time.Millisecond
	leisurelyRest = time.Second
	// Apps sync every 4 s. After a skip their first turns are spread over that, by so much for each phone of the site.
	mostStagger = 4 * time.Second
	staggerEach = 25 * time.Millisecond
	// The first server may take this long to bring the apps up to date, and so much more for each event of its history.
	// One that is waiting out a roll call never does, since its calendar is held meanwhile.
	catchUpPatience  = 2 * time.Minute
	patiencePerEvent = 400 * time.Microsecond
	// lateTurn is how long a turn may take before it says more of this machine than of the app, whose turns take 20 ms.
	lateTurn = time.Second
)

// turnCount is how many turns the apps have had in real time, and how many of those were late.
type turnCount struct{ all, late atomic.Int64 }

// OpenApps puts the product's app on every phone, with its ward's charts as of now. No scenario time passes.
//
// In the scenario the apps have run since the site began. So one of each ward fetches its charts with the radio's limits
// lifted, and the others start from a copy of those.
func (s *Stage) OpenApps() error {
	if err := errors.Join(s.StopAt(s.Clock.T()), s.SetSkipping(true)); err != nil {
		return err
	}
	if err := errors.Join(s.installApps(), s.SetSkipping(false)); err != nil {
		return err
	}
	for _, p := range s.Phones {
		s.chores.Go(p.runApp)
	}
	return s.Run()
}

func (s *Stage) installApps() error {
	patience := catchUpPatience + time.Duration(s.Scenario.Events)*patiencePerEvent
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	errScouts := s.refreshWardCharts(ctx)
	var open []*handset.Handset
	_ = each(s.Phones, func(p *Phone) error { // it cannot fail
		p.Install(handset.Installation{Charts: s.Site.Charts[p.ward], Filed: p.noteFiled, Reader: ownReader{p}, Decode: s.reader.Decode, Hurried: s.hurried.Load})
		return nil
	})
	for _, p := range s.Phones {
		if p.state().open() && slices.ContainsFunc(s.Live(), p.linkable) {
			open = append(open, p.Handset)
		}
	}
	s.Say("t=%.1f  each ward's charts are up to date, and %d apps are open", s.Clock.T(), len(open))
	if errors.Join(errScouts, handset.CatchUp(ctx, open)) != nil && s.ctx.Err() == nil {
		s.Note("the apps had not caught up with the first server after %s", patience.Round(time.Second))
	}
	return errors.Join(context.Cause(s.ctx), s.Crashed())
}

// An ownReader shares the site's decoding until its phone is harmed. From then on, the app must meet what its own disk has.
type ownReader struct{ *Phone }

func (r ownReader) All(it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error) {
	if r.state().harmed {
		return decode()
	}
	return r.stage.reader.All(it, decode)
}

func (r ownReader) Of(charts []event.Entity, it runstore.Item, decode func() ([]event.Entry, error)) ([]event.Entry, error) {
	if r.state().harmed {
		return decode()
	}
	return r.stage.reader.Of(charts, it, decode)
}

// refreshWardCharts adds the last sync period to the charts that each ward had at the end of the history.
func (s *Stage) refreshWardCharts(ctx context.Context) error {
	scouts := handset.Scouting{}
	for _, p := range s.Phones {
		if !p.state().away && slices.ContainsFunc(s.Live(), p.linkable) {
			scouts.Offer(p.ward, p.Handset)
		}
	}
	for _, p := range s.Phones {
		if scouts[p.ward] == p.Handset {
			p.apply(true, s.Clock.T())
			defer p.refresh()
		}
	}
	return scouts.Fetch(ctx, s.Site.Charts)
}

// Hurry says whether another hop is to follow this one. If so, and with no server, the apps put off their routine folding.
func (s *Stage) Hurry(on bool) { s.hurried.Store(on && len(s.Live()) == 0) }

// TurnApps has each running app do all that it can for now. In a hop they get no other turns.
func (s *Stage) TurnApps() {
	_ = each(s.Phones, func(p *Phone) error { // it cannot fail
		handset.Exhaust(p.turnApp)
		return nil
	})
}

// turnApp gives the app one turn, unless it is not running. One that has just been put away gets a last turn, to say so.
func (p *Phone) turnApp() (status app.Status) {
	state, running := p.state(), p.App()
	if wasOpen := p.wasOpen.Swap(state.open()); running != nil && (state.awake || state.pocketed || wasOpen) {
		status, _ = running.Work(app.Occasion{Visible: state.open()}) // it fails only if the phone has just been turned off
	}
	return status
}

// runApp stands in for the app's page, which gives it turns.
func (p *Phone) runApp() {
	s := p.stage
	stagger := min(mostStagger, time.Duration(len(s.Phones))*staggerEach) * time.Duration(p.N) / time.Duration(len(s.Phones))
	for rest, hops := time.Duration(0), int64(0); drilltime.Pause(s.ctx, rest) == nil; {
		if s.skipping.Load() {
			rest = briskRest
			continue
		}
		if now := s.hops.Load(); now != hops && len(s.Live()) > 0 {
			rest, hops = stagger, now
			continue
		}
		hops = s.hops.Load()
		began := time.Now()
		status := p.turnApp()
		p.inTurns.Add(int64(time.Since(began)))
		if status.Enrolled {
			s.turns.note(time.Since(began))
		}
		rest = restAfter(status, p.state().open())
	}
}

func restAfter(status app.Status, open bool) time.Duration {
	switch {
	case status.Busy:
		return time.Millisecond
	case open: // staff are at it
		return briskRest
	}
	return leisurelyRest
}

func (c *turnCount) note(took time.Duration) {
	c.all.Add(1)
	if took > lateTurn {
		c.late.Add(1)
	}
}

// noteStarvedApps warns if the apps were so short of this machine's processors that the times are too long.
func (s *Stage) noteStarvedApps() {
	if all, late := s.turns.all.Load(), s.turns.late.Load(); late*100 > all {
		s.Note("%d of the apps' %d turns took over %s, so this machine is too busy for this site, and the times are too long", late, all, lateTurn)
	}
}

// confirmDose has the app check a dose that is due in real time. The write does not wait for that, so its own times
// are those from the tap on Record.
func (p *Phone) confirmDose(line workload.Event) {
	if s := p.stage; line.Write.Kind == record.KindDose && s.Clock.RanAt(line.T) {
		s.chores.Go(func() { p.Confirm(line) })
	}
}

// reopenATenth starts a tenth of the phones again, with their charts as they were before the faults, as if staff had
// only now opened the app. They have run until now, so that the outage has its whole load. A hub stays as it is.
func (s *Stage) reopenATenth() error {
	wards := s.Scenario.Phones.Wards
	tenth := slices.DeleteFunc(slices.Clone(s.Phones), func(p *Phone) bool {
		return (p.N/wards+p.N%wards)%10 != 9 || !p.state().open() || p.isHub()
	})
	return each(tenth, func(p *Phone) error {
		p.disk.Lock()
		defer p.disk.Unlock()
		return errors.Join(p.Flush(s.ctx), p.Close(), p.Boot(nil))
	})
}

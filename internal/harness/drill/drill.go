package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/stage"
)

// Options say what to drill. Only Program is required.
type Options struct {
	Program    string             // the lifeboat binary, which the servers run
	Scenario   *scenario.Scenario // nil is the small default, grown to fit Events
	Seed       *uint64            // in place of the scenario's
	Events     string             // a file of event lines, in place of the generator
	Out        string             // the folder for the results
	Site       string             // a folder in which prepared sites are kept, and found again
	AnyBuild   bool               // a kept site will do even if another build prepared it
	ExactFloor bool               // compress every line for the reference size, however long that takes
	Profile    bool               // write a CPU profile of each rebuild to Out
	Progress   io.Writer
}

// A drill is one run.
type drill struct {
	Options
	work     string // removed at the end
	began    time.Time
	keepsOut bool // the results outlive the drill
	input    input
	site     *history.Site
	stage    *stage.Stage
	feed     stage.Feed // the lines that follow the history
	stopFeed func()

	saying sync.Mutex
}

// Run runs one drill. A broken promise is in the report; an error means that there could be no verdict.
// However it ends, it leaves no process or temporary file behind.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	d := &drill{Options: options, began: time.Now()}
	if d.Site != "" {
		if err := os.MkdirAll(d.Site, 0o700); err != nil {
			return nil, err
		}
	}
	d.work, err = os.MkdirTemp(d.Site, "lifeboat-drill-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if ctx.Err() != nil {
			err = fmt.Errorf("the drill was stopped: %w", context.Cause(ctx))
		}
		err = errors.Join(err, os.RemoveAll(d.work))
	}()
	if err := d.readInput(); err != nil {
		return nil, err
	}
	if d.Scenario.Server.CPUSlowdown > 1 && !machine.CanSlowDown {
		return nil, machine.ErrCannotSlowDown
	}
	if err := d.openOut(); err != nil {
		return nil, err
	}
	d.stopFeed = func() {}
	defer func() { d.stopFeed() }()
	if err := d.prepare(ctx); err != nil {
		return nil, fmt.Errorf("preparing the site: %w", err)
	}
	return d.perform(ctx)
}

func (d *drill) say(format string, args ...any) {
	if d.Progress != nil {
		d.saying.Lock()
		defer d.saying.Unlock()
		fmt.Fprintf(d.Progress, "%6.1fs  %s\n", time.Since(d.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// openOut makes the folder for results, and clears an earlier drill's, so that none can be taken for this one's.
func (d *drill) openOut() error {
	d.keepsOut = d.Out != ""
	d.Out = cmp.Or(d.Out, filepath.Join(d.work, "out"))
	if err := os.MkdirAll(d.Out, 0o750); err != nil {
		return err
	}
	names := []string{historyFile, exportFile, statusFile, missingFile, timesFile, reportFile, stage.LogFile(scenario.FirstServer)}
	for _, step := range d.Scenario.Timeline {
		names = append(names, stage.LogFile(step.Server))
	}
	for _, name := range names {
		if err := os.Remove(filepath.Join(d.Out, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return d.writeJSON(scenarioFile, d.Scenario)
}

// prepare fast-forwards the history, up to one sync period before the lead-in to the first step that needs real servers.
func (d *drill) prepare(ctx context.Context) (err error) {
	s := d.Scenario
	for _, warning := range s.Warnings {
		d.say("warning: %s", warning)
	}
	until := liveFrom(s)
	steps, _ := splitTimeline(s)
	plan := history.Plan{
		Scenario: s, Source: d.input.source, Input: d.input.digest, Writes: d.input.writes,
		From: min(d.input.first, until), Until: until, Steps: steps, Say: d.say,
	}
	if len(steps) > 0 {
		plan.From = min(plan.From, steps[0].AtS)
	}
	d.say("drill %q: %d phones, about %d writes", s.Name, s.Phones.Count, plan.Writes)
	dir := filepath.Join(d.work, "site")
	if d.Site == "" {
		return d.prepareBesideFeed(ctx, dir, plan, history.Prepare)
	}
	kept, err := history.Find(d.Site, plan, d.AnyBuild)
	if err != nil {
		return err
	}
	if moreToCome := s.WritesPerS*(s.RunS-until) > float64(plan.Writes); moreToCome || d.Events != "" {
		return d.prepareBesideFeed(ctx, dir, plan, kept.Reuse)
	}
	return d.reuseWithLines(ctx, dir, plan, kept)
}

// prepareBesideFeed makes the site, and meanwhile reads past the lines of its history.
func (d *drill) prepareBesideFeed(ctx context.Context, dir string, plan history.Plan, prepare func(context.Context, string, history.Plan) (*history.Site, error)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		d.site, err = prepare(groupCtx, dir, plan)
		return err
	})
	d.feed, d.stopFeed = feedOf(groupCtx, d.input.source, plan.Until, d.Scenario.RunS)
	return group.Wait()
}

// reuseWithLines takes a kept site, and the lines that follow its history. It makes whichever is not there yet.
func (d *drill) reuseWithLines(ctx context.Context, dir string, plan history.Plan, kept history.Kept) error {
	lines, draft := filepath.Join(kept.Dir, linesName(d.Scenario)), filepath.Join(d.work, "lines")
	_, absent := os.Stat(lines)
	group, groupCtx := errgroup.WithContext(ctx)
	if absent != nil {
		group.Go(func() error { return saveLines(groupCtx, draft, d.input.source, plan.Until) })
	}
	group.Go(func() (err error) {
		d.site, err = kept.Reuse(groupCtx, dir, plan)
		return err
	})
	err := group.Wait()
	if err == nil && absent != nil {
		err = os.Rename(draft, lines)
	}
	d.feed, d.stopFeed = feedOf(ctx, savedLines(lines), plan.Until, d.Scenario.RunS)
	return err
}

// perform runs the site with real servers, from the end of its history, and judges it.
func (d *drill) perform(ctx context.Context) (report *Report, err error) {
	from := liveFrom(d.Scenario)
	d.say("starting server %s and the phones, on the radio", scenario.FirstServer)
	clock := drilltime.New(d.site.Epoch, from)
	d.stage, err = stage.Open(ctx, stage.Config{
		Scenario: d.Scenario, Site: d.site, Clock: clock, Program: d.Program, LogDir: d.Out, Profile: d.Profile, Say: d.say,
	})
	defer func() { err = errors.Join(err, d.stage.Close()) }()
	if err != nil {
		return nil, err
	}
	director := newDirector(d.stage, d.Events != "")
	if err := director.run(ctx, from, d.feed); err != nil {
		return nil, errors.Join(d.stage.Crashed(), err)
	}
	return d.conclude(ctx, director)
}

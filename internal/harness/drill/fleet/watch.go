package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/fleet/tally"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

const (
	pollEvery = 200 * time.Millisecond
	tellEvery = 5 // seconds
)

// A watch follows one life of a server.
type watch struct {
	*post
	*machine.Machine
	life   plan.Life
	offset time.Duration // of its calendar

	word      Testimony
	terms     []event.Term // that it has stamped in
	old       int          // entries held of any other
	saidWhole bool
	toldS     float64
}

// run keeps the server's calendar, and takes readings, until its life is over.
func (w *watch) run(ctx context.Context) error {
	life, stop := context.WithDeadline(ctx, w.at(w.life.ToS))
	defer stop()
	for drilltime.Pause(life, pollEvery) == nil {
		if err := w.Crashed(); err != nil {
			return fmt.Errorf("server %s: %w", w.life.Name, err)
		}
		if skew := w.skew(w.life); skew != w.offset {
			w.offset = skew
			_ = w.Adjust(life, func(s *rig.Settings) { s.ClockOffset = skew }) // fails only if its life is over
		}
		if w.life.FromS < w.Plan.ZeroS() && w.now() < w.toldS+tellEvery { // nothing is timed on the first server
			continue
		}
		if c, err := w.Coverage(life); err == nil {
			w.observe(c)
		}
	}
	if w.Profiles != "" && w.site.Group.Dedicated {
		return w.Adjust(ctx, func(s *rig.Settings) { s.Profile = "" })
	}
	return context.Cause(ctx)
}

func (w *watch) observe(c control.Coverage) {
	now := w.now()
	usage := w.Usage()
	old := c.Held.Len()
	if c.Term != 0 && !slices.Contains(w.terms, c.Term) {
		w.terms = append(w.terms, c.Term)
		if len(w.terms) == 1 {
			w.word.TermOpenS = now
		}
	}
	for _, term := range w.terms {
		old -= c.Held.OfTerm(term).Len()
	}
	if old > w.old {
		if w.saidWhole {
			w.word.TooSoon += old - w.old
		}
		w.old = old
		w.word.HistoryS = now
		w.word.CPUS = usage.CPUSeconds
		w.word.AirBytes = w.air.Counters().Bytes()
	}
	w.saidWhole = w.saidWhole || c.State == server.Whole
	w.word.PeakMiB = usage.PeakMiB
	if now >= w.toldS+tellEvery {
		w.toldS = now
		w.say(w.site, "server %s is %s with %d old entries and %d new; %.0f s of CPU, %.0f MiB",
			w.life.Name, c.State, old, c.Held.Len()-old, usage.CPUSeconds, usage.PeakMiB)
	}
}

// testify takes a server's status and counts its export.
func (p *post) testify(ctx context.Context, w *watch) (Testimony, error) {
	status, err := w.Status(ctx)
	if err != nil {
		return Testimony{}, err
	}
	word := w.word
	crews := 0
	word.Site = p.site.N
	word.State = string(status.State)
	word.Events = status.Events
	word.Missing = status.Missing
	if p.site.Folded() {
		crews = len(p.site.Crews)
	}
	export, sink := io.Pipe()
	defer export.Close()
	go func() {
		_, err := w.Export(ctx, sink, control.ExportOptions{Partial: true})
		sink.CloseWithError(err)
	}()
	word.Export, err = tally.Count(export, crews)
	return word, err
}

// reference finds the reference size of all that was due before the last server started. Without xz, it is 0.
func (p *post) reference(ctx context.Context) (int64, error) {
	params := p.site.Workload()
	params.RunS = p.site.T(p.site.Last().FromS)
	lines := workload.Generate(params)
	bytes := int64(0)
	for line, err := range lines {
		if err != nil {
			return 0, err
		}
		bytes += int64(len(line.Text)) + 1
	}
	size, err := drill.ReferenceSize(ctx, lines, bytes)
	if errors.Is(err, workload.ErrNoXZ) {
		return 0, nil
	}
	return size, err
}

package stage

import (
	"context"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

const (
	// confirmations is how many charts are read to see that a finished rebuild is readable.
	confirmations = 8
	// mostReaders bounds the chart reads that wait on a server at once.
	mostReaders = 64
	// sampleReaders is how many of the sample of charts in use are read side by side.
	sampleReaders = 4
	// The others are read with rests so many times as long as the reads, so as not to lengthen what is being timed.
	restFactor = 20
	// chartRest is the pause after a read that found a chart in use still lacking.
	chartRest = 200 * time.Millisecond
)

func has(chart server.Chart, id event.ID) bool {
	return slices.ContainsFunc(chart.Entries, func(e event.Entry) bool { return e.ID == id && e.Body != nil })
}

// confirm reads the charts of a few writes that a server says that it holds.
func (s *Stage) confirm(server *Server, held event.Spans) {
	for range confirmations {
		sample, w, ok := s.Site.Book.Sample()
		if !ok || !held.Has(w.Position) {
			continue
		}
		began := time.Now()
		chart, err := server.Chart(s.ctx, sample.Entity)
		server.Gauge.NoteFirstRead(time.Since(began))
		if err == nil && !has(chart, sample.ID) {
			s.lie("server %s said that it held %s, but line %d is not in the chart of %v", server.Name, w.Position, w.Line, sample.Entity)
		}
	}
}

// readChartsInUse reads the charts of all patients in care as the API gives them. It waits for the oldest alone, then
// reads the rest of the gauge's sample at once, and then the others gently.
func (s *Stage) readChartsInUse(ctx context.Context, from *Server) {
	sample, others := from.Gauge.ChartsToRead()
	if len(sample) == 0 {
		return
	}
	await := func(ctx context.Context, entity event.Entity) error { return s.awaitChart(ctx, from, entity) }
	if await(ctx, sample[0]) != nil || wake.Each(ctx, sample[1:], sampleReaders, await) != nil {
		return
	}
	s.Say("t=%.1f  server %s has given the sample of charts in use", s.Clock.T(), from.Name)
	for _, entity := range others {
		began := time.Now()
		if from.Last().State != string(server.Rebuilding) || await(ctx, entity) != nil {
			return
		}
		if drilltime.Pause(ctx, min(restFactor*time.Since(began), longestRest)) != nil {
			return
		}
	}
}

// awaitChart reads a chart until it has all that is wanted. Where the awake phones cannot fill the site's gaps, it
// asks for what there is.
func (s *Stage) awaitChart(ctx context.Context, from *Server, entity event.Entity) error {
	for {
		shown, _ := from.PlainRead(ctx, entity, from.Last().State == string(server.Gaps)) // a refusal shows nothing
		if from.Gauge.ChartRead(entity, shown, s.Clock.T()) {
			return nil
		}
		if err := drilltime.Pause(ctx, chartRest); err != nil {
			return err
		}
	}
}

// chartReads opens charts at a steady rate in real time. Busy charts are opened most, as they are written most.
func (s *Stage) chartReads(step scenario.Step) (Undo, error) {
	ctx, stop := context.WithCancel(s.ctx)
	readers := make(chan struct{}, mostReaders)
	s.chores.Go(func() {
		for drilltime.Pause(ctx, drilltime.Seconds(1/step.PerS)) == nil {
			if leader := s.Leader(); leader != nil && !s.skipping.Load() {
				readers <- struct{}{}
				s.chores.Go(func() {
					s.readChart(ctx, leader)
					<-readers
				})
			}
		}
	})
	return func() error {
		stop()
		return nil
	}, nil
}

// readChart times one read. A chart that is called whole must have a write that was safe before the server started,
// unless the site has lost so many phones that it may be gone without a trace.
func (s *Stage) readChart(ctx context.Context, from *Server) {
	sample, w, ok := s.Site.Book.Sample()
	if !ok {
		return
	}
	began := time.Now()
	chart, err := from.Chart(ctx, sample.Entity)
	if err != nil {
		return
	}
	s.mu.Lock()
	s.charts = append(s.charts, time.Since(began).Seconds())
	s.mu.Unlock()
	whole := chart.Standing.State == server.Whole && !chart.Standing.ExceptsRecords() && !chart.MayLack
	if whole && w.Safe < from.startS && s.Scenario.Custody && s.harmed.Load() < event.SafeCopies && !has(chart, sample.ID) {
		s.lie("server %s called the chart of %v whole without line %d, which was safe", from.Name, sample.Entity, w.Line)
	}
}

package stage

import (
	"context"
	"slices"
	"time"

	"lifeboat/internal/drill/scenario"
	"lifeboat/internal/drill/tempo"
	"lifeboat/internal/event"
	"lifeboat/internal/server"
)

const (
	// confirmations is how many charts are read to see that a finished rebuild is readable.
	confirmations = 8
	// mostReaders bounds the chart reads that wait on a server at once.
	mostReaders = 64
	// chartRest is the least pause after a read that found a chart in use still lacking. It is longer after a slow
	// read, so that the reads do not lengthen what they time.
	chartRest = 100 * time.Millisecond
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
		if chart, err := server.Chart(s.ctx, sample.Entity); err == nil && !has(chart, sample.ID) {
			s.lie("server %s said that it held %s, but line %d is not in the chart of %v", server.Name, w.Position, w.Line, sample.Entity)
		}
	}
}

// readChartsInUse reads the charts that a server's gauge asks for, until those of all patients in care are back.
func (s *Stage) readChartsInUse(ctx context.Context, server *Server) {
	for entity, more := server.Gauge.ChartToRead(); more; entity, more = server.Gauge.ChartToRead() {
		began, asked := time.Now(), s.Clock.T()
		chart, err := server.Chart(ctx, entity)
		if err == nil && server.Gauge.ChartRead(entity, chart.Entries, asked, s.Clock.T()) {
			continue
		}
		if tempo.Pause(ctx, min(max(chartRest, 20*time.Since(began)), longestRest)) != nil {
			return
		}
	}
}

// chartReads opens charts at a steady rate in real time. Busy charts are opened most, as they are written most.
func (s *Stage) chartReads(step scenario.Step) (Undo, error) {
	ctx, stop := context.WithCancel(s.ctx)
	readers := make(chan struct{}, mostReaders)
	s.chores.Go(func() {
		for tempo.Pause(ctx, tempo.Seconds(1/step.PerS)) == nil {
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
	whole := chart.Standing.State == server.Whole && len(chart.Standing.Except) == 0 && !chart.MayLack
	if whole && w.Safe < from.startS && s.Scenario.Custody && s.harmed.Load() < event.SafeCopies && !has(chart, sample.ID) {
		s.lie("server %s called the chart of %v whole without line %d, which was safe", from.Name, sample.Entity, w.Line)
	}
}

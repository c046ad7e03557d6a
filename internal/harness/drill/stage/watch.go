package stage

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

// A server is asked often at first, and then at a two-hundredth of its age, which is how far a time may be too long.
// One that is slow to answer is given a rest, so that the questions do not lengthen what they time.
const (
	soonestPoll = 20 * time.Millisecond
	latestPoll  = 250 * time.Millisecond
	longestRest = 500 * time.Millisecond
)

func (s *Stage) watch(ctx context.Context, server *Server) {
	for born := time.Now(); ; {
		asked := time.Now()
		s.poll(ctx, server)
		if drilltime.Pause(ctx, max(min(max(time.Since(born)/200, soonestPoll), latestPoll), min(3*time.Since(asked), longestRest))) != nil {
			return
		}
	}
}

// poll takes one reading. A server that cannot answer, as with a full disk, has claimed nothing.
func (s *Stage) poll(ctx context.Context, server *Server) {
	server.polling.Lock()
	defer server.polling.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	c, err := server.Coverage(ctx)
	if err != nil {
		return
	}
	stamper := server
	if c.State == control.Spare {
		stamper = cmp.Or(s.Leader(), server)
	}
	delivered := server.delivered(ctx, stamper)
	r := gauge.Reading{
		T: s.Clock.T(), State: string(c.State), Term: c.Term, Spare: c.State == control.Spare,
		Held: c.Held, Essential: c.Essential, Air: s.Traffic(), Skipped: s.Clock.Skipped(),
		Fetched: server.fetched.Load(), Usage: server.Usage(), Delivered: delivered,
	}
	if c.Checkpoint != nil {
		r.Verdict, r.Provisional = c.Checkpoint.Verdict, c.Checkpoint.Provisional
	}
	if server.Gauge != nil && server.Gauge.Observe(r) && !r.Spare {
		s.Say("t=%.1f  server %s has all that the awake phones held", r.T, server.Name)
		s.chores.Go(func() {
			if server.Adjust(s.ctx, func(r *rig.Settings) { r.Profile = "" }) == nil {
				s.confirm(server, r.Held)
			}
		})
	}
	server.mu.Lock()
	defer server.mu.Unlock()
	if word := c.Checkpoint; word != nil {
		server.checkpoint = &judge.CheckpointClaim{Covers: word.Covers, Events: word.Events, Verdict: string(word.Verdict), State: r.State, Held: c.Held}
	}
	server.last = r
	if r.Term != 0 && !slices.Contains(server.stamped, r.Term) {
		server.stamped = append(server.stamped, r.Term)
	}
}

// delivered asks the server, or a spare's leader, which carried writes of absent authors it has stamped by now.
func (server *Server) delivered(ctx context.Context, stamper *Server) stretch.Ranges {
	known := server.Last().Delivered
	if server.Gauge == nil || len(server.Gauge.Undelivered()) == 0 {
		return known
	}
	fresh, _ := stamper.Machine.Stamped(ctx, server.Gauge.Undelivered()) // one that cannot answer has claimed nothing
	return known.Union(fresh)
}

// Last is the latest reading.
func (server *Server) Last() gauge.Reading {
	server.mu.Lock()
	defer server.mu.Unlock()
	return server.last
}

// Checkpoint is the server's latest word on the checkpoint from before it started, or nil if it found none.
func (server *Server) Checkpoint() *judge.CheckpointClaim {
	server.mu.Lock()
	defer server.mu.Unlock()
	return server.checkpoint
}

// Opened reports whether the server has taken up a part: stamping, or following another.
func (server *Server) Opened() bool { return server.Last().Term != 0 || server.Last().Spare }

// Summary is one line on how the server is doing.
func (server *Server) Summary() string {
	last := server.Last()
	if last.State == "" {
		return "starting"
	}
	line := fmt.Sprintf("%s, with %d entries", last.State, last.Held.Len())
	if server.Gauge == nil {
		return line
	}
	if share, done := server.Gauge.Progress(); !done {
		line = fmt.Sprintf("%s; %.0f%% fetched", line, 100*share)
	} else if unsafe := server.Gauge.Backlog(); unsafe > 0 {
		line = fmt.Sprintf("%s; %d writes of the backlog are not yet safe", line, unsafe)
	}
	return line + server.vigil.news()
}

// Result is what a server's start has taken.
func (s *Stage) Result(server *Server) gauge.Result {
	end := server.endS
	if slices.Contains(s.Live(), server) {
		end = s.Clock.T()
	}
	result := server.Gauge.Result(end)
	result.Server = server.Name
	s.addVigil(&result, server, end)
	result.Time = server.phasesResult()
	if claim := server.Checkpoint(); claim != nil {
		result.CheckpointMatches = new(claim.Matches())
		result.CheckpointEvents = claim.Events
	}
	result.Air.SetChannels(len(s.Channels))
	if result.RebuildS == nil {
		result.FetchedBytes = server.fetched.Load() // some came after its last reading
	}
	return result
}

// TakeWord adds what the last server says to an ending.
func TakeWord(ending *judge.Ending, export io.Reader, status control.Status, missing server.Missing) {
	ending.Export = export
	ending.Status = judge.Status{State: string(status.State), Events: status.Events, Missing: status.Missing, Unheard: status.Unheard}
	ending.MissingPictures = status.Pictures.Missing
	ending.Absences = judge.Absences{Uncounted: missing.Uncounted, ByChart: map[event.Entity]int{}}
	for _, r := range missing.Unnamed {
		ending.Absences.Unnamed = append(ending.Absences.Unnamed, event.Span{Term: r.First.Term, From: r.First.Seq, To: r.Last.Seq})
		ending.Gaps = append(ending.Gaps, judge.Gap{Span: event.Span{Term: r.First.Term, From: r.First.Seq, To: r.Last.Seq}})
	}
	places := map[event.Position]int{}
	for _, chart := range missing.Entities {
		ending.Absences.ByChart[chart.Entity] = chart.Unnamed
		for _, hole := range chart.Entries {
			if _, listed := places[hole.Position]; !listed {
				places[hole.Position] = len(ending.Gaps)
				ending.Gaps = append(ending.Gaps, judge.Gap{Span: hole.Position.Span(), ID: hole.ID})
			}
			gap := &ending.Gaps[places[hole.Position]]
			gap.Entities = append(gap.Entities, chart.Entity)
		}
	}
}

package stage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// CallRoll keeps awake, to the end, every phone that is awake now or has met a running server.
func (s *Stage) CallRoll() {
	for _, p := range s.Phones {
		if p.state().awake || slices.ContainsFunc(s.Live(), p.Met) {
			p.keepAwake(math.Inf(1))
		}
	}
}

// FreeDisks makes room on every server's disk that is still full, since such a server gives no export.
func (s *Stage) FreeDisks() (err error) {
	for _, server := range s.Live() {
		if server.full > 0 {
			s.Note("server %s's disk was still full at the end, and was given room so that it could be judged", server.Name)
			err = errors.Join(err, server.Adjust(s.ctx, func(r *rig.Settings) { r.DiskFull = false }))
		}
	}
	return err
}

// Leader is the running server that is stamping in the highest term, or else the last to have started.
func (s *Stage) Leader() (leader *Server) {
	for _, server := range s.Live() {
		if leader == nil || server.Last().Term >= leader.Last().Term {
			leader = server
		}
	}
	return leader
}

// A Standing is where the leader says that it is.
type Standing struct {
	Leader *Server
	State  string
	Held   int
	// Settled means that it has finished rebuilding, and that no other server on its side is stamping.
	Settled bool
}

// Standing asks every running server afresh.
func (s *Stage) Standing(ctx context.Context) Standing {
	for _, server := range s.Live() {
		s.poll(ctx, server)
	}
	leader := s.Leader()
	last := leader.Last()
	rival := slices.ContainsFunc(s.Live(), func(other *Server) bool {
		return other != leader && other.side.Load() == leader.side.Load() && !other.Last().Spare
	})
	return Standing{Leader: leader, State: last.State, Held: last.Held.Len(), Settled: last.Term != 0 && last.State != "rebuilding" && !rival}
}

// Unrest describes the servers, and the first few phones that are not calm.
func (s *Stage) Unrest() string {
	var parts []string
	for _, server := range s.Live() {
		parts = append(parts, fmt.Sprintf("server %s is %q in term %s", server.Name, server.Last().State, server.Last().Term))
	}
	for _, p := range s.Phones {
		if status, _ := p.Status(); len(parts) < 6 && slices.ContainsFunc(s.Live(), p.Reaches) && !calm(status) {
			parts = append(parts, fmt.Sprintf("%s has online=%t busy=%t syncing=%t local=%d (%v)",
				scenario.PhoneName(p.N), status.Online, status.Busy, status.Syncing, status.Local, p.Trouble()))
		}
	}
	return strings.Join(parts, "; ")
}

// Ending is the drill's own side of the judgement: what every surviving phone holds, and which could talk to the
// last server. Its export must also confirm what that server claimed to have fetched.
func (s *Stage) Ending(ctx context.Context, last *Server) (judge.Ending, error) {
	ending := judge.Ending{Custody: s.Scenario.Custody, Durable: last.Stamped(), Pictures: s.Site.Book.PictureLines()}
	if last.Gauge != nil {
		ending.Fetched = last.Gauge.Fetched()
	}
	for _, server := range s.Servers() {
		if claim := server.Checkpoint(); claim != nil {
			ending.Checkpoints = append(ending.Checkpoints, *claim)
		}
	}
	held, err := s.lastHoldings(ctx, last)
	named := s.Site.Book.Positions(math.Inf(-1))
	for _, p := range s.Phones {
		state := p.state()
		if state.enrolled && !p.Met(last) {
			ending.Silent = append(ending.Silent, p.N)
		}
		if state.writtenOff {
			ending.WrittenOff = append(ending.WrittenOff, p.N)
		}
		if _, late := s.Scenario.JoinsAt(p.N); !late {
			ending.Founders = append(ending.Founders, p.N)
		}
		if !state.present {
			continue
		}
		named = p.Name(named)
		ending.Disks = append(ending.Disks, judge.Disk{Phone: p.N, Reachable: p.Reaches(last), Holding: held[p.N]})
	}
	s.decodeShares(held, named)
	for i := range ending.Disks {
		ending.Disks[i].Large = s.Site.Book.Large() // the indexes may have shown more
	}
	return ending, err
}

// lastHoldings reads the disks with the radio stopped. A site whose phones are full never quite comes to rest, and
// a copy that moved between two reads, or made its write safe after them, would seem to be missing.
func (s *Stage) lastHoldings(ctx context.Context, last *Server) ([]pool.Holding, error) {
	for _, c := range s.Channels {
		c.SetDown(true)
		defer c.SetDown(c.down.Load() > 0)
	}
	held := s.holdings(func(p *Phone) bool { return p.Reaches(last) })
	err := each(s.Phones, func(p *Phone) error { return p.Flush(ctx) })
	s.Site.Book.Judge.Close()
	return held, err
}

// Stamped is the terms that were stamped on the server's disk.
func (server *Server) Stamped() []event.Term {
	server.mu.Lock()
	defer server.mu.Unlock()
	return slices.Clone(server.stamped)
}

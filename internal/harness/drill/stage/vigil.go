package stage

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/bedside"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/harness/drill/gauge"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/model/event"
)

const (
	lookEvery = 250 * time.Millisecond
	// listRest is the pause after a read of the board, the blood or the report that was refused or wrong.
	listRest = 500 * time.Millisecond
)

// A vigil follows one server's start for as long as time is real, until what staff see is right. While it lasts, the
// drill skips nothing, for up to the scenario's watch_s.
type vigil struct {
	*bedside.Watch

	mu       sync.Mutex
	listsAt  map[string]float64 // when each of the server's lists was first right
	listSaid map[string]string  // what was last wrong with each of the others
	spreadAt float64
	endedAt  float64 // Never while it lasts

	messagesBefore, messagesUntilSettled, messagesWatched chatter.Table

	spells      []chatter.Spell
	beforeSpell chatter.Table // all that was said before the one that is under way
}

// serverLists are the reads that board_s waits for.
var serverLists = []string{"board", "blood", "report"}

// A bedsidePhone is a phone as the vigil of one server sees it.
type bedsidePhone struct {
	*Phone
	server *Server
}

func (p bedsidePhone) Enrolled() bool { return p.state().enrolled || p.state().present }

func (p bedsidePhone) FiledSince(id event.ID, t float64) bool { return p.viewer.FiledSince(id, t) }

func (p bedsidePhone) Screen() bedside.Screen {
	if running := p.App(); running != nil && p.state().open() && p.linkable(p.server) {
		return running
	}
	return nil
}

// newVigil reads the open phones' charts, which takes a while. The clock must be standing.
func (s *Stage) newVigil(server *Server) *vigil {
	var phones []bedside.Phone
	for _, p := range s.Phones {
		phones = append(phones, bedsidePhone{p, server})
	}
	start := bedside.Start{Book: s.Site.Book, T: s.Clock.T(), Held: server.Gauge.AwakeHeld, Holes: server.Gauge.Holes()}
	v := &vigil{
		Watch: bedside.NewWatch(start, phones), listsAt: map[string]float64{}, listSaid: map[string]string{},
		spreadAt: logbook.Never, endedAt: logbook.Never,
	}
	v.ReadCharts(s.ctx, start.T)
	v.messagesBefore = s.Chatter.Since(nil)
	v.beforeSpell = v.messagesBefore
	return v
}

// keepVigil looks at the screens until they, the server's lists and the rebuild have all come right, or time is skipped.
func (s *Stage) keepVigil(ctx context.Context, server *Server) {
	v := server.vigil
	s.chores.Go(func() { s.followSpread(ctx, server) })
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for _, list := range serverLists {
		s.chores.Go(func() { s.awaitList(ctx, server, list) })
	}
	// The present is read before RealUntil, so that a pause between the two is not taken for a skip.
	for settled := false; ctx.Err() == nil && s.Clock.T()-lookEvery.Seconds() <= s.Clock.RealUntil(v.T) && !s.skipping.Load() && !server.Last().Spare; {
		began := time.Now()
		v.noteMessages(s.Chatter.Since(v.messagesBefore), settled)
		settled = server.Gauge.Settled()
		t := s.Clock.T()
		v.noteSpell(&s.Chatter, t-v.T)
		v.Look(ctx, t)
		for phone, fault := range v.Last().Faults {
			server.phases.Judged(phone, t, fault)
		}
		screensDone := v.ReadyAt() != logbook.Never || v.Deserted()
		if screensDone && v.boardAt() != logbook.Never && server.Gauge.Settled() || s.Clock.T() >= v.T+max(s.Scenario.WatchS, longestVigilS) {
			break
		}
		_ = drilltime.Pause(ctx, lookEvery-time.Since(began)) // the loop looks at ctx
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.endedAt = s.Clock.RealUntil(v.T)
}

func (v *vigil) noteMessages(soFar chatter.Table, hadSettled bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.messagesWatched = soFar; !hadSettled {
		v.messagesUntilSettled = soFar
	}
}

// spellS is the length of the spells for which a vigil says what was on the air.
const spellS = 5

func (v *vigil) noteSpell(meter *chatter.Meter, s float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s >= float64(spellS*(len(v.spells)+1)) {
		v.spells = append(v.spells, chatter.Spell{UntilS: s, Messages: meter.Since(v.beforeSpell)})
		v.beforeSpell = meter.Since(nil)
	}
}

// longestVigilS bounds a vigil whose time is real for other reasons than watch_s, as in a very long rebuild.
const longestVigilS = 3600

// Watching reports whether time must stay real for a server's screens, lists or spreading.
func (s *Stage) Watching() bool {
	t := s.Clock.T()
	return slices.ContainsFunc(s.Live(), func(server *Server) bool {
		v := server.vigil
		if v == nil || t >= v.T+s.Scenario.WatchS || server.Last().Spare {
			return false
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		awaitsScreens := v.endedAt == logbook.Never && (v.ReadyAt() == logbook.Never && !v.Deserted() || len(v.listsAt) < len(serverLists))
		return awaitsScreens || v.spreadAt == logbook.Never && t < v.T+s.Scenario.Sync.PeriodS
	})
}

// awaitList reads one of the server's lists as the API gives it, until it is right. Where the awake phones cannot fill
// the site's gaps, it asks for what there is.
func (s *Stage) awaitList(ctx context.Context, from *Server, list string) {
	v := from.vigil
	for {
		fault := s.listFault(ctx, from, list)
		if ctx.Err() != nil {
			return
		}
		v.mu.Lock()
		if v.listSaid[list] = fault; fault == "" {
			v.listsAt[list] = s.Clock.T()
		}
		v.mu.Unlock()
		if fault == "" {
			s.Say("t=%.1f  server %s's %s is right", s.Clock.T(), from.Name, list)
			return
		}
		if drilltime.Pause(ctx, listRest) != nil {
			return
		}
	}
}

func (s *Stage) listFault(ctx context.Context, from *Server, list string) string {
	query := url.Values{"partial": {fmt.Sprint(from.Last().State == string(server.Gaps))}, "in_stock": {"true"}}
	var answer struct {
		Board  bedside.Board
		Stock  bedside.Stock
		Report bedside.Report
	}
	into := map[string]any{"board": &answer.Board, "blood": &answer.Stock, "report": &answer.Report}[list]
	if err := from.PlainList(ctx, list, query, into); err != nil {
		return "is refused: " + err.Error()
	}
	switch start := from.vigil.Start; list {
	case "board":
		return start.BoardFault(answer.Board)
	case "blood":
		return start.StockFault(answer.Stock, s.Clock.Epoch)
	default:
		return start.ReportFault(answer.Report, s.Clock.Epoch)
	}
}

func (v *vigil) boardAt() float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.listsAt) < len(serverLists) {
		return logbook.Never
	}
	at := v.T
	for _, t := range v.listsAt {
		at = max(at, t)
	}
	return at
}

// news is the summary as an addition to a line, for as long as the vigil lasts.
func (v *vigil) news() string {
	v.mu.Lock()
	ended := v.endedAt != logbook.Never
	v.mu.Unlock()
	if ended {
		return ""
	}
	return "; " + v.summary()
}

// summary says what is still wrong.
func (v *vigil) summary() string {
	line := v.Last().String()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, list := range serverLists {
		if said := v.listSaid[list]; said != "" {
			return fmt.Sprintf("%s; its %s %s", line, list, said)
		}
	}
	return line
}

// addVigil puts in a start's result what staff saw of it. end is when the run's last wait ended.
func (s *Stage) addVigil(result *gauge.Result, server *Server, end float64) {
	v := server.vigil
	ready, board := v.ReadyAt(), v.boardAt()
	v.mu.Lock()
	watched, spread := min(v.endedAt, s.Clock.RealUntil(v.T), end), v.spreadAt
	result.Messages, result.WatchedMessages = v.messagesUntilSettled, v.messagesWatched
	result.Spells = v.spells
	v.mu.Unlock()
	since := server.Gauge.Since
	result.CareReadyS, result.BoardS, result.SpreadS = since(ready), since(board), since(spread)
	result.CareBackS, result.CareWrongS, result.WatchedS = since(v.BackAt()), since(v.WrongAt()), *since(watched)
	if (ready == logbook.Never || board == logbook.Never) && !result.Spare {
		result.StillWrong = v.summary()
	}
	settled := logbook.Never
	if result.SettledS != nil {
		settled = result.StartedS + *result.SettledS
	}
	// A write of the last moments before a skip would have the skip added to its wait.
	until := min(max(settled, ready), max(watched-bedside.LagS, min(settled, watched)))
	seen := s.Site.Book.SeenWaits(v.T, until, s.Clock.T(), s.Viewers())
	protected := logbook.WaitsOf(s.Site.Book.Protections(v.T, until), s.Clock.T())
	result.RebuildSeenP99Ms, result.RebuildSeenSamples = seen.P99Ms(), len(seen)
	result.RebuildSeenP50Ms, result.ProtectedP50Ms = seen.P50Ms(), protected.P50Ms()
	result.ProtectedP99Ms, result.ProtectedSamples = protected.P99Ms(), len(protected)
}

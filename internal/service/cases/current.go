package cases

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// After a rebuild, an upgrade or a change of zone, every chart is due. Few of those are current: in use, or written on
// today. The board, the stock of blood and today's report wait only for the current ones, and say that they did.

// A shortlist is the due charts that are current.
type shortlist struct {
	due map[event.Entity]bool
	// since is the time, in Unix seconds, from which every chart that was written on is current. It is zero if that is not known.
	since int64
}

// seeksShortlist reports whether a look should ask the server for the current charts. An early follower has no others.
func (f *follower) seeksShortlist() bool {
	return !f.early && f.current == nil && len(f.due) > f.index.Pace.ShortBacklog
}

// noteShortlist takes the current charts from the server, if the backlog is long and it can name them.
func (f *follower) noteShortlist(now *moment) error {
	if len(f.due) <= f.index.Pace.ShortBacklog && f.current == nil || len(f.due) == 0 {
		f.current = nil
		return nil
	}
	if f.current != nil || now.current == nil {
		return nil
	}
	charts, since, err := now.current()
	if err != nil {
		return err
	}
	f.current = &shortlist{due: map[event.Entity]bool{}, since: since}
	for _, entity := range slices.Concat(charts, f.Urgent) {
		if f.due[entity] {
			f.current.due[entity] = true
		}
	}
	return nil
}

// foldQuiet folds most of a long list of current charts, and gives a later moment for the rest of the step. The
// longest charts are also the busiest, and whatever is folded early in a long step is stale by its end. So it looks at the
// server as it goes, and leaves each chart that has been written on meanwhile until after its last look.
func (f *follower) foldQuiet(ctx context.Context, now *moment, quiet []event.Entity, workers func(*moment) int, pause func() error) (*moment, error) {
	share := f.index.Pace.ChartsInAStep
	for len(quiet) > share {
		if err := f.foldAll(ctx, now, quiet[:share], workers(now), pause); err != nil {
			return nil, err
		}
		later, changed, err := f.lookAgain(ctx)
		if errors.Is(err, errNotEarly) {
			break // those who asked before the last look are still answered as of that
		} else if err != nil {
			return nil, err
		}
		busy := map[event.Entity]bool{}
		for _, entity := range changed {
			busy[entity] = true
		}
		now, quiet = later, slices.DeleteFunc(quiet[share:], func(entity event.Entity) bool { return busy[entity] || !f.due[entity] })
	}
	return now, nil
}

// currentByLastChange gives the current charts of the backlog, with those that changed longest ago first.
func (f *follower) currentByLastChange() (charts []event.Entity) {
	current := f.due
	if f.current != nil {
		current = f.current.due
	} else if !f.early {
		return nil
	}
	for _, entity := range slices.Backward(f.Backlog) {
		if current[entity] {
			charts = append(charts, entity)
		}
	}
	charts = distinct(charts)
	slices.Reverse(charts)
	return charts
}

// unread is how many charts a reader waits for, and how many others are due.
func (f *follower) unread(wait patience) (awaited, old int) {
	if f.current == nil || !wait.suits(f.current, f.seen) {
		return len(f.due), 0
	}
	return len(f.current.due), len(f.due) - len(f.current.due)
}

func (wait patience) suits(list *shortlist, now *moment) bool {
	return wait.current && (wait.since == nil || reaches(list.since, wait.since(now)))
}

// reaches reports whether the charts that were written on from one time, if that is known, include those from another.
func reaches(since int64, needed time.Time) bool { return since != 0 && since <= needed.Unix() }

// exceptOld adds to a standing that some old charts have not been read.
func exceptOld(standing server.Standing, old int) server.Standing {
	if old > 0 {
		standing.Except = append(slices.Clip(standing.Except),
			fmt.Sprintf("%d charts that are yet to be read again, and were not in use when they last were", old))
	}
	return standing
}

// Suggest tells the server's list of charts in use which of them the summaries have found.
func (x *Index) Suggest(ctx context.Context) error {
	var inUse []event.Entity
	err := x.all.read(ctx, patience{until: time.Now(), willDo: true}, func(r *reading) error {
		inUse = nil
		return scan(r.stored, inUsePrefix, func(_ string, entity *event.Entity) error {
			inUse = append(inUse, *entity)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return x.backend.Do(ctx, func(s *server.Server) { s.SuggestInUse(inUse) })
}

func inOrder[V any](set map[event.Entity]V) []event.Entity {
	return slices.SortedFunc(maps.Keys(set), census.CompareEntities)
}

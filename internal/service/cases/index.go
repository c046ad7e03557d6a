// Package cases reads many charts at once, off the server's thread: for the ward board, the list of blood, the daily
// report, a search by name, and questions such as who was given a drug.
//
// No order of the history says who is in care or which records are of one day, since care is written up late, corrected
// and merged. So an Index folds every chart once, stores a summary of each on disk, and then folds only what has changed.
//
// Its invariants:
//  1. Summaries are a cache. Any that are damaged, or of another build, time zone or history, are made again.
//  2. At every save, a chart's items are what a fresh fold would give at the saved mark and facts, or the chart is saved as due.
//  3. A fold can depend only on what it asks for: charts, and facts about the site. Each is noted with its result.
//  4. An answer that is given while charts are due says so. The board, the stock and today's report wait only for the
//     current ones (current.go), which in a rebuild are folded before the old pages are back (early.go).
//  5. An answer is as of a look at the server that began after its reader asked, unless the reader takes a partial one.
//     So readers who wait together share a fold.
//  6. Once the first fold is done, memory and the time to start follow the charts in use, and not the history.
package cases

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/store"
)

// foldsAtOnce leaves two threads for live writes, where there are more than two, and bounds the memory.
func foldsAtOnce() int { return min(max(runtime.GOMAXPROCS(0)-2, 2), 4) }

// An Index keeps a server's summaries. A server has one, and its methods are safe on any goroutine.
type Index struct {
	// Release names the build whose summaries are trusted. It and Pace may be changed before the index is used.
	Release string
	Pace    Pace

	backend Backend
	files   func() store.FileCache
	log     *slog.Logger

	all, early *follower
}

// NewIndex returns an index of a server's charts. It calls files once, after the server has first answered.
func NewIndex(backend Backend, files func() store.FileCache, log *slog.Logger) *Index {
	x := &Index{
		backend: backend, files: sync.OnceValue(files), log: log,
		Release: thisRelease(), Pace: Pace{ChartsInAStep: 500, ShortBacklog: 2000, MostUnsaved: 4 << 20},
	}
	follow := func(early bool) *follower {
		f := &follower{index: x, early: early, fold: foldChart, turn: semaphore.NewWeighted(1)}
		f.publishProgress()
		return f
	}
	x.all, x.early = follow(false), follow(true)
	return x
}

// Progress is that of the fold of every chart.
func (x *Index) Progress() Progress { return *x.all.progress.Load() }

// KeepUp folds and saves what has changed, every so often until ctx ends, so that no reader and no restart finds much to do.
// It also matches labels of blood. It uses one thread, pauses for longer on a busy site, and does nothing while a rebuild is taking in history.
func (x *Index) KeepUp(ctx context.Context, every time.Duration) {
	wasRebuilding, lastVersion := true, uint64(0)
	const longestPause = 2 * time.Minute
	for pause := every; wake.After(ctx, pause); {
		var rebuilding bool
		var version uint64
		err := x.backend.Do(ctx, func(s *server.Server) {
			rebuilding, version = s.Snapshot().Standing().State == server.Rebuilding, s.Version()
		})
		if err != nil {
			continue
		}
		if !rebuilding && !wasRebuilding || version == lastVersion {
			start := time.Now()
			x.CatchUp(ctx)
			if err := errors.Join(x.MatchLabels(ctx), x.Suggest(ctx)); err != nil {
				x.log.Debug("the labels of blood will be matched, and the charts in use named, at the next turn", "error", err)
			}
			pause = max(every, min(restFactor*time.Since(start), longestPause))
		}
		wasRebuilding, lastVersion = rebuilding, version
	}
}

// CatchUp folds what has changed, and saves it. It gives way to any reader.
func (x *Index) CatchUp(ctx context.Context) {
	x.early.release(ctx)
	for x.all.stepUnasked(ctx) {
	}
}

// Save stores what readers have had folded, for an index that is not kept up.
func (x *Index) Save() {
	if f := x.all; f.turn.TryAcquire(1) {
		if f.dirty {
			f.save()
		}
		f.turn.Release(1)
	}
}

var errReaderWaits = errors.New("a reader is waiting")

// stepUnasked takes a step that gives way to any reader, and reports whether to take another. It saves after the last.
// A failure is left for a reader to meet and report.
func (f *follower) stepUnasked(ctx context.Context) (more bool) {
	if f.turn.Acquire(ctx, 1) != nil {
		return false
	}
	defer f.turn.Release(1)
	err := f.step(ctx, patience{}, func(*moment) int { return 1 }, func() error {
		if f.waiting.Load() > 0 {
			return errReaderWaits
		}
		return nil
	})
	more = errors.Is(err, errReaderWaits) || err == nil && len(f.due) > 0 && !f.seen.fetching()
	if !more && f.dirty && ctx.Err() == nil {
		f.save()
	}
	return more
}

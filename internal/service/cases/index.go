// Package cases reads many patients at once, off the server's thread: for the daily report, and for questions such as
// who was given a drug.
//
// No order of the history says which records are of one day, since care is written up late, corrected and merged.
// So an Index folds every chart once, keeps a few hundred bytes of each, and after that folds only what has changed.
// It stores nothing, and does no work until it is asked.
package cases

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

const (
	// manyFolds is how many make enough garbage to matter.
	manyFolds = 100
	// justFinished is how long a reading is kept for those who are about to ask again.
	justFinished = 5 * time.Second
)

// foldsAtOnce leaves two threads for live writes, where there are more than two, and bounds the memory.
func foldsAtOnce() int { return min(max(runtime.GOMAXPROCS(0)-2, 2), 4) }

// A family is what is kept of the charts that are folded together. It never changes.
type family struct {
	chains      []event.Entity // all that were read
	first, last int64          // the times of care of its records lie between these
	patients    []daily.Patient
}

// A band is a name that bandOf gives, and the family that it is in.
type band struct {
	name string
	*family
}

// A reading is every family at one moment.
type reading struct {
	View
	families []*family // in the order of their first bands
	bands    []band    // in order
	finished time.Time

	siteName, reportItems string
}

// Progress says how many charts have been read, of those that are due. As an error, it says that they have not all been.
type Progress struct {
	Read int `json:"read"`
	Of   int `json:"of"`
}

func (p Progress) Error() string {
	return fmt.Sprintf("the server has read %d of %d charts; ask again", p.Read, p.Of)
}

// An Index keeps a reading up to date. Its methods are safe on any goroutine.
type Index struct {
	backend   Backend
	read, due atomic.Int64

	mu      sync.Mutex
	running *refresh
	latest  *refresh // that succeeded

	// The rest belongs to the running refresh.
	basis    basis
	versions server.Versions
	kin      *clinic.Index
	byBand   map[string]*family
	queue    []event.Entity // those to fold, in the order that the ledger met them, so that neighbours share files
}

// A basis is what every family depends on.
type basis struct {
	term    event.Term // versions are only comparable within one
	zone    string     // in which the families' dates were read
	authors int        // how much is known of them
	unheard string     // the terms that only clocks put in order
	wards   string     // that have phones
}

// A refresh outlives the request that began it, so that asking again finds it further on.
type refresh struct {
	overdue atomic.Bool // a caller's time ran out while it ran

	done chan struct{} // which guards the rest
	made *reading
	err  error
}

// NewIndex returns an index of a server's patients.
func NewIndex(backend Backend) *Index { return &Index{backend: backend} }

// Progress is that of the running refresh.
func (x *Index) Progress() Progress { return Progress{Read: int(x.read.Load()), Of: int(x.due.Load())} }

// current gives a reading of the site as it is now or, if that has not been made by a deadline, the Progress.
func (x *Index) current(ctx context.Context, deadline <-chan time.Time) (*reading, error) {
	// A refresh that was running may have looked before the caller's last write. The next one cannot have.
	for mustBeNew := true; ; mustBeNew = false {
		r, began := x.join(ctx)
		select {
		case <-r.done:
			if r.err != nil || began || !mustBeNew {
				return r.made, r.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-deadline:
			r.overdue.Store(true)
			// Where charts change faster than they are read, as in a rebuild, no refresh is ever in time.
			// Those who were told to ask again then get the one that they waited for, whose standing says how old it is.
			if last := x.recent(); last != nil && last.overdue.Load() {
				return last.made, nil
			}
			return nil, x.Progress()
		}
	}
}

// recent gives the refresh that has just finished, if any.
func (x *Index) recent() *refresh {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.latest == nil || time.Since(x.latest.made.finished) > justFinished {
		return nil
	}
	return x.latest
}

// forget drops the latest reading, whose files have gone.
func (x *Index) forget() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.latest = nil
}

// join gives the running refresh, and begins one if there is none.
func (x *Index) join(ctx context.Context) (r *refresh, began bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.running != nil {
		return x.running, false
	}
	r = &refresh{done: make(chan struct{})}
	x.running = r
	go func() {
		defer close(r.done)
		r.made, r.err = x.refreshUntilSteady(context.WithoutCancel(ctx))
		x.mu.Lock()
		defer x.mu.Unlock()
		x.running = nil
		if r.err == nil {
			x.latest = r
		}
	}()
	return r, true
}

// refreshUntilSteady goes on from where it was if the history's files change under it.
func (x *Index) refreshUntilSteady(ctx context.Context) (made *reading, err error) {
	for range 5 {
		made, err = x.refresh(ctx)
		if !errors.Is(err, ledger.ErrStale) {
			break
		}
	}
	return made, err
}

func (x *Index) refresh(ctx context.Context) (*reading, error) {
	made := &reading{}
	var versions server.Versions
	var term event.Term
	err := x.backend.Do(ctx, func(s *server.Server) {
		made.View = ViewOf(s)
		made.siteName = s.Status().Site
		made.reportItems = s.Roster().Setting(roster.SettingReportItems)
		versions = s.Versions()
		term = s.Term()
	})
	if err != nil {
		return nil, err
	}
	x.noteChanges(basis{
		term: term, zone: made.Now.Location().String(), authors: made.AuthorFacts(),
		unheard: fmt.Sprint(made.Unheard()), wards: fmt.Sprintf("%q", made.Wards()),
	}, versions)
	if err := x.foldQueue(ctx, made.View); err != nil {
		return nil, err
	}
	listed := map[*family]bool{}
	for _, name := range slices.Sorted(maps.Keys(x.byBand)) {
		f := x.byBand[name]
		made.bands = append(made.bands, band{name, f})
		if !listed[f] {
			listed[f] = true
			made.families = append(made.families, f)
		}
	}
	made.finished = time.Now()
	return made, nil
}

// noteChanges drops the families that are out of date, and queues their keys and the new ones.
func (x *Index) noteChanges(b basis, versions server.Versions) {
	changed, all := versions.Since(x.versions)
	if all || b.term == 0 || b != x.basis {
		changed, _ = versions.Since(server.Versions{})
		x.kin = &clinic.Index{}
		x.byBand = map[string]*family{}
		x.queue = nil
	}
	x.basis = b
	x.versions = versions
	for entity := range changed {
		if !record.Folded(entity) {
			continue
		}
		x.kin.Add(entity)
		stale := x.byBand[bandOf(entity)]
		if stale == nil {
			x.queue = append(x.queue, entity)
			continue
		}
		for _, chain := range stale.chains {
			delete(x.byBand, bandOf(chain))
			x.queue = append(x.queue, chain)
		}
	}
}

// foldQueue keeps what it finishes, even if it fails.
func (x *Index) foldQueue(ctx context.Context, view View) error {
	if len(x.queue) > manyFolds {
		defer bound.Frugal()()
	}
	x.read.Store(0)
	x.due.Store(int64(len(x.queue)))
	site := view.Site(x.kin)
	var keeping sync.Mutex
	err := wake.Each(ctx, x.queue, foldsAtOnce(), func(ctx context.Context, entity event.Entity) error {
		defer x.read.Add(1)
		keeping.Lock()
		done := x.byBand[bandOf(entity)] != nil // with a key that it is merged with, or before a failure
		keeping.Unlock()
		if done || ctx.Err() != nil {
			return ctx.Err()
		}
		f, err := foldFamily(site, view.Charts, entity)
		if err != nil {
			return err
		}
		keeping.Lock()
		defer keeping.Unlock()
		for _, chain := range f.chains {
			x.byBand[bandOf(chain)] = f
		}
		return nil
	})
	if err == nil {
		x.queue = nil
	}
	return err
}

func foldFamily(site clinic.Site, read event.ChartReader, entity event.Entity) (*family, error) {
	site, allowance := site.Within(read, clinic.Need{})
	people, chains, err := chartsOf(site, entity)
	if err != nil {
		return nil, err
	}
	f := &family{chains: chains, first: math.MaxInt64, last: math.MinInt64}
	for _, c := range people {
		if record.TypeOf(entity) == record.PatientType {
			f.patients = append(f.patients, daily.Digest(c, allowance.Cut()))
		}
		for _, r := range c.Timeline {
			f.first = min(f.first, r.Began())
			f.last = max(f.last, r.Began())
		}
	}
	if allowance.Omitted(record.TypeOf(entity)) > 0 { // what was left out may be of any time
		f.first = math.MinInt64
		f.last = math.MaxInt64
	}
	return f, nil
}

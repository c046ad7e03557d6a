package cases

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/ledger"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// A Pace says how an index divides its work.
type Pace struct {
	// ChartsInAStep is how many charts of a long backlog are folded between looks at the server.
	ChartsInAStep int
	// ShortBacklog is the most charts that a step folds to finish a backlog. It is more than a site has in care, so a
	// reader catches up however fast staff write.
	ShortBacklog int
	// MostUnsaved is how many bytes of new summaries are held in memory before they are written.
	MostUnsaved int
}

// A projection says what to store about each chart of one type.
type projection struct {
	name       string // of its files
	entityType string
	// bedside says that the fold is told the staffed wards, the tables of drugs, and what may be missing. Those may change
	// a chart's items, but must not decide whether it has any.
	bedside bool
	// fold gives the items of an entity and of those that must be read with it, and names all their chains.
	fold func(site clinic.Site, read event.ChartReader, entity event.Entity) (items, []event.Entity, error)
}

// items are stored values, by key.
type items map[string][]byte

// A follower keeps one projection up to date with the history.
type follower struct {
	projection
	index *Index

	waiting  atomic.Int32 // readers who want the turn
	progress atomic.Pointer[Progress]

	turn   *semaphore.Weighted // guards the rest
	stored *sorted.Map         // nil until the first step
	state
	due       map[event.Entity]bool
	dirty     bool    // since the last save
	seen      *moment // at the last step; nil if that failed
	restUntil time.Time

	diskRefuses bool // the last save
}

// A state is saved with a follower's items, and says what they were computed from.
type state struct {
	Basis string
	Mark  ledger.Mark
	Facts map[fact]string // each that any fold has asked for, and its answer

	// Lent are the charts that were read with entries from the directory, and Lender names the snapshots that had those.
	Lent   []event.Entity
	Lender string

	// Urgent and Backlog are the charts that are due, and perhaps some that have been folded since. Each step folds all
	// that are urgent, and then takes from the end of the backlog.
	Urgent, Backlog []event.Entity
	Folded          int // since no chart was due
}

// step looks at the server, and folds some or all of the charts that have changed. It keeps what it finishes, even if it fails.
// It stops early, with the same error, if pause returns one.
func (f *follower) step(ctx context.Context, workers int, pause func() error) (err error) {
	defer func() {
		if errors.Is(err, sorted.ErrDamaged) {
			f.discard(err)
		}
	}()
	f.seen = nil
	now, err := look(ctx, f.index.backend)
	if err != nil {
		return err
	}
	if f.stored == nil {
		f.load()
	}
	if err := f.noteChanges(now); err != nil {
		return err
	}
	f.publishProgress()
	if err := f.foldAll(ctx, now, slices.Concat(f.Urgent, f.nextOfBacklog()), workers, pause); err != nil {
		return err
	}
	f.Urgent = nil
	if len(f.due) == 0 {
		f.due, f.Backlog, f.Folded = map[event.Entity]bool{}, nil, 0 // a map keeps the memory of its greatest size
	}
	f.publishProgress()
	if err := f.exceptUnfolded(now); err != nil {
		return err
	}
	f.seen = now
	return nil
}

func (f *follower) nextOfBacklog() (next []event.Entity) {
	for len(f.Backlog) > 0 && !f.due[f.Backlog[len(f.Backlog)-1]] {
		f.Backlog = f.Backlog[:len(f.Backlog)-1]
	}
	for _, entity := range slices.Backward(f.Backlog) {
		if len(next) == f.index.Pace.ChartsInAStep && len(f.due) > f.index.Pace.ShortBacklog {
			break
		}
		if f.due[entity] {
			next = append(next, entity)
		}
	}
	return next
}

// foldAll folds those of some entities that are due, and then any that have left those entities' families.
func (f *follower) foldAll(ctx context.Context, now *moment, entities []event.Entity, workers int, pause func() error) error {
	var mu sync.Mutex // guards the follower among the workers
	sentBack := map[event.Entity]bool{}
	for len(entities) > 0 {
		var parted []event.Entity
		err := wake.Each(ctx, entities, workers, func(ctx context.Context, entity event.Entity) error {
			mu.Lock()
			due := f.due[entity]
			mu.Unlock()
			if err := errors.Join(ctx.Err(), pause()); !due || err != nil {
				return err
			}
			site, read := now.siteFor(f.projection)
			made, err := f.foldFamily(site, read, entity)
			if err != nil {
				return err
			}
			if made.fault != nil {
				f.index.log.Error("a chart is marked, and left out of counts and searches", "of", f.name, "error", made.fault)
			}
			mu.Lock()
			defer mu.Unlock()
			former, err := f.replace(made, now)
			for _, chain := range former {
				if !sentBack[chain] { // two families that each claim a chain must not displace each other for ever
					sentBack[chain] = true
					parted = append(parted, chain)
					f.makeDue(&f.Urgent, chain)
				}
			}
			f.publishProgress()
			if err == nil && f.stored.Unsaved() > f.index.Pace.MostUnsaved && !f.diskRefuses {
				f.save()
			}
			return err
		})
		if err != nil {
			return err
		}
		entities = parted
	}
	return nil
}

func (f *follower) makeDue(queue *[]event.Entity, entity event.Entity) {
	f.due[entity] = true
	*queue = append(*queue, entity)
	f.dirty = true
}

func (f *follower) publishProgress() {
	f.progress.Store(&Progress{Read: f.Folded, Of: f.Folded + len(f.due)})
}

func (f *follower) load() {
	var note []byte
	f.stored, note = sorted.Open(f.index.files(), store.KeptPrefix+f.name)
	f.due = map[event.Entity]bool{}
	if decode(note, &f.state) != nil {
		f.forget()
	}
	for _, entity := range slices.Concat(f.Urgent, f.Backlog) {
		f.due[entity] = true
	}
}

// save writes the items with their state. If the disk refuses, they stay in memory and still give right answers.
func (f *follower) save() {
	folded := func(entity event.Entity) bool { return !f.due[entity] }
	f.Urgent = slices.DeleteFunc(f.Urgent, folded)
	f.Backlog = slices.DeleteFunc(f.Backlog, folded)
	err := f.stored.Save(pack.Encode(f.state))
	f.dirty = err != nil
	refused := err != nil && !errors.Is(err, sorted.ErrDamaged) // the next step meets damage again, and starts afresh
	if refused && !f.diskRefuses {
		f.index.log.Warn("summaries of charts cannot be saved, so the next start will be slower", "of", f.name, "error", err)
	}
	f.diskRefuses = refused
}

// forget empties the follower, so that its next look at the history finds every chart new.
func (f *follower) forget() {
	f.stored.Clear()
	f.state, f.due, f.seen, f.dirty = state{Facts: map[fact]string{}}, map[event.Entity]bool{}, nil, true
}

func (f *follower) discard(damage error) {
	f.index.log.Warn("stored summaries of charts are damaged, and will be made again", "of", f.name, "error", damage)
	f.forget()
}

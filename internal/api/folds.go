package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/server"
	"lifeboat/internal/wake"
)

const (
	// restFactor keeps a client that polls during a rebuild, when every chart changes all the time, to a tenth of the time.
	restFactor = 9
	// foldsAtOnce is the cores of the smallest server.
	foldsAtOnce = 2
)

// folds keeps the state of every entity of one type, and folds an entity again only when a chain that it read has changed.
type folds[T any] struct {
	entityType string
	fold       func(clinic.Site, string) (T, error)

	mu       sync.Mutex // held throughout a refresh, so that callers share the work
	term     event.Term // versions are only comparable within one
	byKey    map[string]folded[T]
	standing server.Standing // as it was before the last refresh read anything
	restTill time.Time
}

type folded[T any] struct {
	state    T
	versions map[event.Entity]uint64
}

func newFolds[T any](entityType string, fold func(clinic.Site, string) (T, error)) *folds[T] {
	return &folds[T]{entityType: entityType, fold: fold}
}

// all gives every state, in order of key, with the standing that they can be trusted to.
func (f *folds[T]) all(ctx context.Context, a *api) (states []T, _ server.Standing, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.refresh(ctx, a); err != nil {
		return nil, server.Standing{}, err
	}
	for _, key := range slices.Sorted(maps.Keys(f.byKey)) {
		states = append(states, f.byKey[key].state)
	}
	return states, f.standing, a.settle(ctx)
}

func (f *folds[T]) refresh(ctx context.Context, a *api) error {
	var snap *server.Snapshot
	var versions map[event.Entity]uint64
	var term event.Term
	if err := a.peek(ctx, func(s *server.Server) { snap, versions, term = s.Snapshot(), s.Entities(), s.Term() }); err != nil {
		return err
	}
	start := time.Now()
	if f.standing.State == server.Rebuilding && snap.Standing().State == server.Rebuilding && start.Before(f.restTill) {
		return nil
	}
	if term == 0 || term != f.term {
		f.term, f.byKey = term, map[string]folded[T]{}
	}
	maps.DeleteFunc(f.byKey, func(_ string, old folded[T]) bool { return !old.current(versions) })
	f.restTill = time.Time{} // until it is complete again
	if err := f.foldRest(ctx, a, snap, versions); err != nil {
		return err
	}
	f.standing, f.restTill = snap.Standing(), time.Now().Add(restFactor*time.Since(start))
	return nil
}

// foldRest folds the entities that have no state yet. What it finishes is kept, even if it fails.
func (f *folds[T]) foldRest(ctx context.Context, a *api, names *server.Snapshot, versions map[event.Entity]uint64) error {
	stale := slices.DeleteFunc(slices.Collect(maps.Keys(versions)), func(entity event.Entity) bool {
		_, kept := f.byKey[entity.Key]
		return kept || entity.Type != f.entityType
	})
	var keeping sync.Mutex
	return wake.Each(ctx, stale, foldsAtOnce, func(ctx context.Context, entity event.Entity) error {
		state, err := f.foldOne(ctx, a, names, entity.Key, versions)
		if err == nil {
			keeping.Lock()
			defer keeping.Unlock()
			f.byKey[entity.Key] = state
		}
		return err
	})
}

// foldOne notes the versions of the chains that it reads. They date from before the read, so they can only seem too old.
func (f *folds[T]) foldOne(ctx context.Context, a *api, names *server.Snapshot, key string, versions map[event.Entity]uint64) (folded[T], error) {
	read := map[event.Entity]uint64{}
	state, err := f.fold(siteOf(names, func(e event.Entity) ([]event.Entry, error) {
		read[e] = versions[e]
		return load(ctx, a, e, (*server.Server).Entries)
	}), key)
	return folded[T]{state: state, versions: read}, err
}

func (f folded[T]) current(versions map[event.Entity]uint64) bool {
	for entity, version := range f.versions {
		if versions[entity] != version {
			return false
		}
	}
	return true
}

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
	// fold gives a key's state, and those of the keys that had to be read with it.
	fold func(clinic.Site, string) (map[string]T, error)

	mu       sync.Mutex // held throughout a refresh, so that callers share the work
	term     event.Term // versions are only comparable within one
	wards    []string   // that had phones
	zone     string     // of the times in the states
	byKey    map[string]*folded[T]
	standing server.Standing // as it was before the last refresh read anything
	restTill time.Time
}

type folded[T any] struct {
	states   map[string]T
	versions map[event.Entity]uint64
}

func newFolds[T any](entityType string, fold func(clinic.Site, string) (map[string]T, error)) *folds[T] {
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
		states = append(states, f.byKey[key].states[key])
	}
	return states, f.standing, a.settle(ctx)
}

func (f *folds[T]) refresh(ctx context.Context, a *api) error {
	var snap *server.Snapshot
	var versions map[event.Entity]uint64
	var term event.Term
	var named []event.Entity
	err := a.peek(ctx, func(s *server.Server) {
		named = s.Named()
		snap = s.Snapshot()
		versions = s.Entities()
		term = s.Term()
	})
	if err != nil {
		return err
	}
	start := time.Now()
	if f.standing.State == server.Rebuilding && snap.Standing().State == server.Rebuilding && start.Before(f.restTill) {
		return nil
	}
	if wards := snap.Wards(); term == 0 || term != f.term || !slices.Equal(wards, f.wards) || snap.Zone() != f.zone {
		f.zone = snap.Zone()
		f.term = term
		f.wards = wards
		f.byKey = map[string]*folded[T]{}
	}
	a.kin.update(named)
	a.kin.shareVersions(versions)
	f.dropStale(versions)
	f.restTill = time.Time{} // until it is complete again
	if err := f.foldRest(ctx, a, snap, versions); err != nil {
		return err
	}
	f.standing, f.restTill = snap.Standing(), time.Now().Add(restFactor*time.Since(start))
	return nil
}

// dropStale judges each fold once, however many keys share it.
func (f *folds[T]) dropStale(versions map[event.Entity]uint64) {
	shared := map[*folded[T]]bool{}
	maps.DeleteFunc(f.byKey, func(_ string, old *folded[T]) bool {
		current, judged := shared[old]
		if !judged {
			current = old.current(versions)
		}
		if len(old.states) > 1 {
			shared[old] = current
		}
		return !current
	})
}

// foldRest folds the entities that have no state yet. What it finishes is kept, even if it fails.
func (f *folds[T]) foldRest(ctx context.Context, a *api, names *server.Snapshot, versions map[event.Entity]uint64) error {
	stale := map[string]bool{}
	for entity := range versions {
		if f.byKey[entity.Key] == nil && clinic.TypeOf(entity) == f.entityType {
			stale[entity.Key] = true
		}
	}
	site := a.siteOf(names)
	var keeping sync.Mutex
	return wake.Each(ctx, slices.Collect(maps.Keys(stale)), foldsAtOnce, func(ctx context.Context, key string) error {
		keeping.Lock()
		done := f.byKey[key] != nil // with a key that it is merged with
		keeping.Unlock()
		if done {
			return nil
		}
		one, err := f.foldOne(ctx, a, site, key, versions)
		if err != nil {
			return err
		}
		keeping.Lock()
		defer keeping.Unlock()
		for key := range one.states {
			if stale[key] {
				f.byKey[key] = one
			}
		}
		return nil
	})
}

// foldOne notes the versions of the chains that it reads. They date from before the read, so they can only seem too old.
func (f *folds[T]) foldOne(ctx context.Context, a *api, site clinic.Site, key string, versions map[event.Entity]uint64) (*folded[T], error) {
	read := map[event.Entity]uint64{}
	site.Read = func(e event.Entity) ([]event.Entry, error) {
		read[e] = versions[e]
		return load(ctx, a, e, (*server.Server).Entries)
	}
	states, err := f.fold(site, key)
	return &folded[T]{states: states, versions: read}, err
}

func (f *folded[T]) current(versions map[event.Entity]uint64) bool {
	for entity, version := range f.versions {
		if versions[entity] != version {
			return false
		}
	}
	return true
}

package serverhost

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
)

// Stopped is a server's folder, read with no server running on it. It opens no term and changes no record.
// It has heard no phone, so it never stands better than rebuilding.
type Stopped struct {
	summaries store.FileCache
	close     func() error

	mu     sync.Mutex
	server *server.Server
}

// ReadStopped reads the folder as it is now. Care says which keys are spellings of one another.
func ReadStopped(dir string, keys folder.KeySource, care census.Care) (*Stopped, error) {
	f, err := folder.ReadServer(dir, keys)
	if err != nil {
		return nil, err
	}
	pages := diskstore.NewOverlay(f.FileCache) // a spare's folder has no decoded page, and they would not all fit in memory
	closeAll := func() error { return errors.Join(pages.Close(), f.Close()) }
	s, err := decode(context.Background(), f, pages, readOnlyFileCache{f.Summaries}, server.Config{Care: care})
	if err != nil {
		return nil, errors.Join(err, closeAll())
	}
	s.close = closeAll
	return s, nil
}

func decode(ctx context.Context, f *folder.Server, pages, summaries store.FileCache, cfg server.Config) (*Stopped, error) {
	now := clock.System()() // time stands still, so the wait before a new term never ends
	cfg.Identity, cfg.Dealer, cfg.Stopped = f.Identity.Server, f.Identity.Dealer(), true
	setDirectoryKeys(&cfg, f.Identity)
	s, err := server.Open(f.Store, pages, cfg, now)
	if err != nil {
		return nil, err
	}
	for jobs := s.Drain(now).Jobs; len(jobs) > 0 && ctx.Err() == nil; jobs = s.Drain(now).Jobs {
		for _, job := range jobs {
			job()()
		}
	}
	return &Stopped{summaries: summaries, close: f.Close, server: s}, ctx.Err()
}

// Do calls f with the server to itself. Nothing that f does is kept.
func (s *Stopped) Do(_ context.Context, f func(*server.Server)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(s.server)
	return nil
}

// Peek is Do, since there is no disk to wait for.
func (s *Stopped) Peek(ctx context.Context, f func(*server.Server)) error { return s.Do(ctx, f) }

// Role says that the server is not running.
func (*Stopped) Role() Role { return Role{Stopped: true} }

// Close lets go of the folder's files.
func (s *Stopped) Close() error { return s.close() }

type readOnlyFileCache struct{ store.FileCache }

func (readOnlyFileCache) Put(string, func(io.Writer) error) error { return fs.ErrPermission }
func (readOnlyFileCache) Delete(string)                           {}

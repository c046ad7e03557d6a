package usbcopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
)

const (
	// keepRootFor is how long the kit's secret stays in memory after a start with it, for a stick that comes late.
	keepRootFor = time.Hour
	// itemsAtOnce is how many the server is asked about in one turn.
	itemsAtOnce = 512
)

// A reader gives the server all that it lacks of the copies that the keeper's mirror does not offer it: other servers'
// private ones, the shared one after a revocation, and the keeper's own while that cannot be written. It writes nothing
// to the stick, and takes as long as the stick needs.
type reader struct {
	*Keeper
	root    trust.Secret
	results map[string]*reading // by folder
}

// A reading is how one folder stood when it was last opened.
type reading struct {
	files   string          // what the folder held, to tell when it has changed or is another stick's
	locked  []runstore.Item // the runs that the server lacks, of a copy that it cannot open
	held    []event.ID      // and the events for review
	err     error
	retryAt time.Time
}

func (r *reader) run(ctx context.Context) {
	for began := time.Now(); ctx.Err() == nil; wake.After(ctx, lookEvery) {
		if time.Since(began) > keepRootFor {
			r.root = nil
		}
		// A spare takes in nothing until it leads.
		if lookedAt := time.Now(); r.cfg.Peek(ctx, func(*server.Server) {}) == nil {
			r.noteUnread(r.look(ctx), lookedAt)
		}
	}
}

// look reads each folder that is new to it, and says what is left.
func (r *reader) look(ctx context.Context) (unread []string) {
	own, _, _ := r.target()
	failing := r.Status().State == Failing
	results := map[string]*reading{}
	for _, found := range copiesIn(r.cfg.Dir, r.cfg.Identity, r.root) {
		if found.writer == own.writer && !failing {
			continue
		}
		path := found.path(r.cfg.Dir)
		name := filepath.Base(path)
		result := r.results[name]
		if files := listing(path); result == nil || result.files != files || result.err != nil && time.Now().After(result.retryAt) {
			r.noteUnread(append(slices.Clone(unread), name+" is still being read"), time.Time{})
			result = &reading{files: files}
			if found.locked {
				result.err = result.list(path)
			} else {
				result.err = r.read(ctx, found)
			}
			result.retryAt = time.Now().Add(restAfterFailure)
		}
		if still, _, err := r.lacked(ctx, result.locked); err == nil {
			result.locked = still
		}
		if still, err := r.lackedHeld(ctx, result.held); err == nil {
			result.held = still
		}
		results[name] = result
		if result.err != nil {
			unread = append(unread, fmt.Sprintf("%s cannot be read: %v", name, result.err))
		} else if len(result.locked)+len(result.held) > 0 {
			unread = append(unread, name+" has records that this server lacks, and opens only with the kit: start the server again with --kit")
		}
	}
	r.results = results
	return unread
}

// list notes what a locked copy has, since the names are in the clear.
func (result *reading) list(path string) error {
	disk, err := diskstore.Open(path, diskstore.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	result.locked = slices.Clone(runstore.Open(disk).Items())
	result.held = heldIn(disk)
	return disk.CutPower()
}

// read hands a copy over.
func (r *reader) read(ctx context.Context, found foundCopy) error {
	v, err := Read(r.cfg.Dir, found.Site)
	if errors.Is(err, ErrForeign) || errors.Is(err, ErrNoCopy) {
		return nil // it has nothing of this site's
	} else if err != nil {
		return err
	}
	defer v.Close()
	whole, err := store.Preload(v, roster.IsKey)
	if err != nil {
		return err
	}
	pieces := roster.Load(whole, found.Key).Beyond(nil)
	if err := r.cfg.Do(ctx, func(s *server.Server) { r.noteDamage(s.ReceiveCopyRoster(pieces)) }); err != nil {
		return err
	}
	return errors.Join(r.handOver(ctx, runstore.Open(v)), r.handOverHeld(ctx, v))
}

func (r *reader) handOver(ctx context.Context, held *runstore.Store) error {
	history, excluded, err := r.lacked(ctx, held.Items())
	if err != nil {
		return err
	}
	var unreadable error
	unsynced := 0
	for _, it := range slices.Concat(history, excluded) {
		sealed, err := held.Read(it)
		if errors.Is(err, store.ErrUnreadable) {
			unreadable = err // the rest is still read, and this is tried again
			continue
		} else if err != nil {
			r.noteDamage(errors.New(it.Fault(err)))
			continue
		}
		give := r.cfg.Peek
		if unsynced += it.Size; unsynced > syncEvery {
			give = r.cfg.Do
			unsynced = 0
		}
		if err := give(ctx, func(s *server.Server) { r.noteDamage(s.ReceiveCopyRun(sealed)) }); err != nil {
			return err
		}
	}
	return errors.Join(unreadable, r.cfg.Do(ctx, func(s *server.Server) {
		if len(excluded) > 0 {
			s.ReviewCopy()
		}
	}))
}

func (r *reader) lacked(ctx context.Context, items []runstore.Item) (history, excluded []runstore.Item, err error) {
	for some := range slices.Chunk(items, itemsAtOnce) {
		err := r.cfg.Peek(ctx, func(s *server.Server) {
			moreHistory, moreExcluded := s.Lacks(some)
			history = append(history, moreHistory...)
			excluded = append(excluded, moreExcluded...)
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return history, excluded, nil
}

func (k *Keeper) noteDamage(err error) {
	if err != nil {
		k.cfg.Log.Warn("a copy on the stick is damaged; the phones will be asked for what it lacks", "fault", err)
	}
}

// listing names a folder's files with their sizes and times.
func listing(path string) string {
	var text strings.Builder
	entries, _ := os.ReadDir(path) // one that cannot be listed cannot be opened either, which is reported
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			fmt.Fprintln(&text, entry.Name(), info.Size(), info.ModTime().UnixNano())
		}
	}
	return text.String()
}

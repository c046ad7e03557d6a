package usbcopy

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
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
	files        string // what the folder held, to tell when it has changed or is another stick's
	rosterLength int    // the server's, since a longer one may vouch for a run that was refused
	err          error
	retryAt      time.Time
	rivals       bool // it has failed with errRivals
	// What the server has yet to get: the runs that it refused, or all that it lacks of a copy that it cannot open.
	runs   []runstore.Item
	pieces []string // the keys of the roster's
	held   []event.ID
}

// due reports whether the folder must be read again.
func (result *reading) due(files string, rosterLength int, locked bool) bool {
	return result == nil || result.files != files || result.err != nil && time.Now().After(result.retryAt) ||
		!locked && len(result.runs) > 0 && result.rosterLength != rosterLength
}

func (r *reader) run(ctx context.Context) {
	for began := time.Now(); ctx.Err() == nil; wake.After(ctx, lookEvery) {
		if time.Since(began) > keepRootFor {
			r.root = nil
		}
		// A spare takes in nothing until it leads.
		lookedAt := time.Now()
		var rosterLength int
		if r.cfg.Peek(ctx, func(s *server.Server) { rosterLength = s.Roster().Length() }) == nil {
			r.noteUnread(r.look(ctx, rosterLength), lookedAt)
		}
	}
}

// look reads each folder that is new to it, and says what is left.
func (r *reader) look(ctx context.Context, rosterLength int) (unread []string) {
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
		if files := listing(path); result.due(files, rosterLength, found.locked) {
			r.noteUnread(append(slices.Clone(unread), name+" is still being read"), time.Time{})
			result = &reading{files: files, rosterLength: rosterLength}
			if !found.locked {
				result.runs, result.err = r.read(ctx, found)
			}
			if result.rivals = errors.Is(result.err, errRivals); found.locked || result.rivals {
				result.err = result.list(path)
			}
			result.retryAt = time.Now().Add(restAfterFailure)
		}
		r.strikeOff(ctx, result)
		results[name] = result
		switch {
		case result.err != nil:
			unread = append(unread, fmt.Sprintf("%s cannot be read: %v", name, result.err))
		case len(result.runs)+len(result.pieces)+len(result.held) == 0:
		case result.rivals:
			unread = append(unread, name+" has records that this server lacks, and opens only with "+rivalKit(found))
		case found.locked && found.kitChanges != r.cfg.Identity.Server.Cert.Lineage.Changes():
			unread = append(unread, fmt.Sprintf("%s has records that this server lacks, and opens only with the site's kit number %d", name, found.kitChanges+1))
		case found.locked:
			unread = append(unread, name+" has records that this server lacks, and opens only with the kit: start the server again with --kit")
		default:
			unread = append(unread, name+" has records that this server cannot check, until a phone brings what is damaged there")
		}
	}
	r.results = results
	return unread
}

// strikeOff leaves in a reading what the server still lacks. A run that a revocation excludes is lacked until review has it.
func (r *reader) strikeOff(ctx context.Context, result *reading) {
	if history, excluded, err := r.lacked(ctx, result.runs); err == nil {
		result.runs = slices.Concat(history, excluded)
	}
	if held, err := r.lackedHeld(ctx, result.held); err == nil {
		result.held = held
	}
	_ = r.cfg.Peek(ctx, func(s *server.Server) { // if it has stopped leading, they stay
		result.pieces = slices.DeleteFunc(result.pieces, func(key string) bool { return !s.Roster().LacksStored(key) })
	})
}

// list notes what a locked copy has, since the names are in the clear.
func (result *reading) list(path string) error {
	disk, err := diskstore.Open(path, diskstore.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	result.runs = slices.Clone(runstore.Open(disk).Items())
	result.pieces = slices.DeleteFunc(slices.Collect(maps.Keys(disk.List())), func(key string) bool { return !roster.IsKey(key) })
	result.held = heldIn(disk)
	return disk.CutPower()
}

// read hands a copy over, and returns the runs that the server refused.
func (r *reader) read(ctx context.Context, found foundCopy) (refused []runstore.Item, _ error) {
	v, err := Read(r.cfg.Dir, found.Site)
	if errors.Is(err, ErrForeign) || errors.Is(err, ErrNoCopy) {
		return nil, nil // it has nothing of this site's
	} else if err != nil {
		return nil, err
	}
	defer v.Close()
	whole, err := store.Preload(v, roster.IsKey)
	if err != nil {
		return nil, err
	}
	pieces := roster.Load(whole, found.Key).Beyond(nil)
	if err := r.cfg.Do(ctx, func(s *server.Server) { r.noteDamage(s.ReceiveCopyRoster(pieces)) }); err != nil {
		return nil, err
	}
	refused, err = r.handOver(ctx, runstore.Open(v))
	return refused, errors.Join(err, r.handOverHeld(ctx, v), r.handOverPile(ctx, v))
}

func (r *reader) handOver(ctx context.Context, held *runstore.Store) (refused []runstore.Item, _ error) {
	history, excluded, err := r.lacked(ctx, held.Items())
	if err != nil {
		return nil, err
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
		var refusal error
		if err := give(ctx, func(s *server.Server) { refusal = s.ReceiveCopyRun(sealed) }); err != nil {
			return nil, err
		} else if refusal != nil {
			r.noteDamage(refusal)
			refused = append(refused, it)
		}
	}
	return refused, errors.Join(unreadable, r.cfg.Do(ctx, func(s *server.Server) {
		if len(excluded) > 0 {
			s.ReviewCopy()
		}
	}))
}

// handOverPile gives the server the shares that a copy's own server had yet to decode.
func (r *reader) handOverPile(ctx context.Context, st store.Store) error {
	for _, name := range share.ParkedIn(st) {
		held, ok := name.Read(st)
		if !ok {
			r.noteDamage(fmt.Errorf("a share of %v cannot be read", name.Block.Span))
			continue
		}
		var refusal error
		if err := r.cfg.Peek(ctx, func(s *server.Server) { _, refusal = s.ReceiveShare(held.Phone, held.Share) }); err != nil {
			return err
		}
		r.noteDamage(refusal)
	}
	return r.cfg.Do(ctx, (*server.Server).ParkSymbols)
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

package folder

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// ErrNoSite means that a folder is no server's, and that no kit was given to make it one.
var ErrNoSite = errors.New("holds no site")

// snapshotFrom is the size from which a server's store is not read whole at a start. A slow card takes a second over that much.
const snapshotFrom = 32 << 20

// spoolBytes is how far the file cache's files may get ahead of a slow disk. It is about forty pages' bodies.
const spoolBytes = 64 << 20

// A Server is a server's open folder.
type Server struct {
	Dir string
	// Public is the identity without its secrets.
	Public *kit.Identity
	// Locked is set if the folder was opened without its key. The next four are then nil until Unlock.
	Locked    *kit.Locked
	Identity  *kit.Identity
	Store     *Store
	FileCache *diskstore.Spool
	Summaries *diskstore.FileCache

	beneath   *diskstore.Store
	throttle  func(bytes int)
	kitChecks []KitCheck
	onDisk    atomic.Pointer[kit.Locked] // nil for an identity that is not locked
}

// CheckUnused fails if dir already belongs to a server or a phone.
func CheckUnused(dir string) error {
	if IsServer(dir) || IsPhone(dir) {
		return fmt.Errorf("%s already exists and holds a server's or a phone's records; nothing was overwritten", dir)
	}
	return nil
}

// CheckWritable makes dir if need be, and fails if no file can be made in it.
func CheckWritable(dir string) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	probe, err := os.CreateTemp(dir, "")
	if err != nil {
		return err
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// Init makes dir the folder of a new site's first server.
func Init(dir string, k *kit.Kit) error {
	if err := CheckUnused(dir); err != nil {
		return err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	mark, err := markOf(dir)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(dir, newSiteFile), []byte(notServedYet+mark)); err != nil {
		return err
	}
	id, err := k.NewIdentity(rand.Reader)
	if err != nil {
		return err
	}
	return id.Save(filepath.Join(dir, identityFile))
}

// OpenServer opens a server's folder. If k is given it must be the site's kit. It then unlocks the folder, and makes a
// replacement server of one that has no sound identity, or whose identity is of an earlier kit, if it passes the checks.
func OpenServer(dir string, k *kit.Kit, options diskstore.Options, checks ...KitCheck) (*Server, error) {
	switch {
	case IsPhone(dir):
		return nil, fmt.Errorf("%s is a phone's folder, not a server's", dir)
	case k == nil && !IsServer(dir):
		return nil, fmt.Errorf("%s %w", dir, ErrNoSite)
	}
	options.SnapshotFrom = snapshotFrom
	beneath, err := openFiles(filepath.Join(dir, storeDir), options)
	if err != nil {
		return nil, explainLock(err, dir, "server")
	}
	s := &Server{Dir: dir, beneath: beneath, throttle: options.Throttle, kitChecks: checks}
	if err := s.identify(k); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// identify reads or makes the folder's identity, and opens the records if it has their key.
func (s *Server) identify(k *kit.Kit) error {
	id, locked, err := readIdentity(s.Dir)
	if k != nil && (errors.Is(err, ErrNoSite) || errors.Is(err, kit.ErrIdentityDamaged)) {
		return s.replaceIdentity(k)
	} else if err != nil {
		return err
	}
	s.Public = id.WithoutSecrets()
	s.onDisk.Store(locked)
	switch {
	case k == nil && locked != nil:
		s.Locked = locked
		return nil
	case k == nil:
		return s.openRecords(id)
	case k.Succeeds(id.Server):
		return s.takeUpKit(k)
	}
	if err := k.Matches(id.Server); err != nil {
		return fmt.Errorf("%w; if the kit is the right one, give it an empty folder", err)
	}
	if id, err = UnlockIdentity(s.Dir, KeyFromKit(k)); err != nil {
		return err
	}
	if err := s.openRecords(id); err != nil {
		return err
	}
	return s.recertify(k)
}

// replaceIdentity saves a new identity, but only once the kit has proved to be the one that opens any records that are there.
func (s *Server) replaceIdentity(k *kit.Kit) error {
	if err := s.checkRecords(k); err != nil {
		return err
	}
	id, err := k.NewIdentity(rand.Reader)
	if err != nil {
		return err
	}
	if k.Heritage != nil { // nothing says which kit's key the caches are under
		if err := removeCaches(s.Dir); err != nil {
			return err
		}
	}
	s.Public = id.WithoutSecrets()
	if err := s.openRecords(id); err != nil {
		return err
	}
	return s.SetLock(unlock.Open)
}

// recertify replaces a TLS intermediate that an earlier release made without name constraints. Only the kit can.
func (s *Server) recertify(k *kit.Kit) error {
	if err := k.Certify(s.Identity); err != nil || bytes.Equal(s.Public.Issuer, s.Identity.Issuer) {
		return err
	}
	s.Public = s.Identity.WithoutSecrets()
	lock, barred := s.LockAndBarred()
	return s.SetLock(lock, barred...)
}

// Unlock opens the records of a locked folder. A key that fails with kit.ErrWrongKey changes nothing.
func (s *Server) Unlock(key unlock.Key) error {
	id, err := s.Locked.Unlock(key)
	if err != nil {
		return err
	}
	return s.openRecords(id)
}

func (s *Server) openRecords(id *kit.Identity) error {
	st, err := decrypt(s.beneath, id.DiskKey(), id.EarlierDiskKeys()...)
	if err != nil {
		return s.ofAnotherSite(err)
	}
	fileCache, err := diskstore.OpenFileCache(filepath.Join(s.Dir, fileCacheDir), id.DiskKey())
	if err != nil {
		return err
	}
	fileCache.Throttle = s.throttle
	s.Summaries, err = diskstore.OpenFileCache(filepath.Join(s.Dir, summariesDir), id.DiskKey())
	if err != nil {
		return err
	}
	s.Summaries.Throttle = s.throttle
	s.Identity, s.Store, s.FileCache = id, st, diskstore.NewSpool(fileCache, spoolBytes)
	st.startUpgrade(s.beneath)
	return nil
}

// ReadServer opens a server's folder as it is now, and takes no lock. It changes no file.
func ReadServer(dir string, source KeySource) (*Server, error) {
	id, err := UnlockIdentity(dir, source)
	if err != nil {
		return nil, err
	}
	beneath, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	st, err := decrypt(beneath, id.DiskKey(), id.EarlierDiskKeys()...)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), beneath.Close())
	}
	fileCache := diskstore.NewSpool(ReadFileCache(dir, id), spoolBytes)
	summaries := diskstore.ReadFileCache(filepath.Join(dir, summariesDir), id.DiskKey())
	return &Server{Dir: dir, Public: id.WithoutSecrets(), Identity: id, Store: st, FileCache: fileCache, Summaries: summaries}, nil
}

// Blank reports whether the store has no record. That needs no key.
func (s *Server) Blank() bool { return cryptstore.Blank(s.beneath) }

// New reports whether the folder was made by Init, and has yet to open the site's first term.
func (s *Server) New() bool { return NeverServed(s.Dir) }

// Founded notes that the site's first term is durable. From now on a lost store means a rebuild, not a new site.
func (s *Server) Founded() error {
	if err := os.Remove(filepath.Join(s.Dir, newSiteFile)); err != nil {
		return err
	}
	return durable.SyncDir(s.Dir)
}

// Close syncs the store, and lets another process have the folder.
func (s *Server) Close() error {
	if s.Store == nil {
		return s.beneath.Close()
	}
	s.FileCache.Flush()
	return s.Store.Close()
}

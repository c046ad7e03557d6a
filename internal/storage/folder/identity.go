package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
)

// lockingFile has the locked identity while it takes the place of the unlocked one.
const lockingFile = "identity.locked"

// ErrKeyNeeded means that a server's folder cannot be read, because its key is not on the disk and nobody gave it.
var ErrKeyNeeded = errors.New("is encrypted, and its key is not on the disk; give --kit FILE, or start the server with a phone in reach")

// A KeySource fetches the key of a locked folder, given what can be read of its identity. A nil one has no keys.
type KeySource func(server trust.Server) (unlock.Key, error)

// KeyFromKit is the source that a kit is. The kit may be nil.
func KeyFromKit(k *kit.Kit) KeySource {
	if k == nil {
		return nil
	}
	return func(server trust.Server) (unlock.Key, error) {
		if k.Succeeds(server) { // such as a backup from before the change
			behind := k.Lineage().Changes() - server.Cert.Lineage.Changes()
			return k.Dealer().Back(behind).Secrets().KeyOf(server.Cert.Key), nil
		}
		return k.Dealer().Secrets().KeyOf(server.Cert.Key), k.Matches(server)
	}
}

// LoadIdentity reads the identity of the server whose folder is dir, without its secrets. It needs no key.
func LoadIdentity(dir string) (*kit.Identity, error) {
	id, _, err := readIdentity(dir)
	if err != nil {
		return nil, err
	}
	return id.WithoutSecrets(), nil
}

// UnlockIdentity reads the whole identity. It asks the source only if the key is not on the disk.
func UnlockIdentity(dir string, source KeySource) (*kit.Identity, error) {
	id, locked, err := readIdentity(dir)
	switch {
	case locked == nil:
		return id, err
	case source == nil:
		return nil, fmt.Errorf("%s %w", dir, ErrKeyNeeded)
	}
	key, err := source(id.Server)
	if err != nil {
		return nil, err
	}
	return locked.Unlock(key)
}

// readIdentity is kit.LoadIdentity for a folder that may be at any step of SetLock, or have lost power in one.
func readIdentity(dir string) (id *kit.Identity, locked *kit.Locked, err error) {
	for _, name := range []string{identityFile, lockingFile, identityFile} {
		if id, locked, err = kit.LoadIdentity(filepath.Join(dir, name)); err == nil {
			return id, locked, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s %w", dir, ErrNoSite)
	}
	return nil, nil, err
}

// Lock says who can open the folder.
func (s *Server) Lock() unlock.Lock {
	lock, _ := s.LockAndBarred()
	return lock
}

// LockAndBarred is Lock, with the phones that cannot open the folder.
func (s *Server) LockAndBarred() (unlock.Lock, unlock.Barred) {
	switch locked := s.onDisk.Load(); {
	case locked == nil:
		return unlock.Open, nil
	case len(locked.EarlierBoxes) > 0:
		return unlock.EveryKit, locked.Barred
	default:
		return unlock.OwnKit, locked.Barred
	}
}

// KeyOnDisk reports whether the folder can be read by whoever has it.
func (s *Server) KeyOnDisk() bool { return s.Lock() == unlock.Open }

// SetLock saves the identity again under a lock. The caller must know that others can open that.
func (s *Server) SetLock(lock unlock.Lock, barred ...event.PhoneID) error {
	var locked *kit.Locked
	switch lock {
	case unlock.EveryKit:
		locked = s.Identity.LockForEveryKit(barred...)
	case unlock.OwnKit:
		locked = s.Identity.Lock(barred...)
	case unlock.Open:
		return s.restoreKey()
	}
	for _, step := range s.withdrawal(locked) {
		if err := step(); err != nil {
			return err
		}
	}
	s.onDisk.Store(locked)
	return nil
}

// withdrawal is the steps that lock a folder. The unlocked identity is overwritten, and not only replaced, because its bytes
// would otherwise stay in the disk's free space.
func (s *Server) withdrawal(locked *kit.Locked) []func() error {
	path, locking := filepath.Join(s.Dir, identityFile), filepath.Join(s.Dir, lockingFile)
	return []func() error{
		func() error { return cmp.Or(locked.Save(locking), durable.HandOver(locking)) },
		func() error { return shredDrafts(s.Dir, identityFile) },
		func() error { return durable.Zero(path) },
		func() error { return durable.Rename(locking, path) },
	}
}

func (s *Server) restoreKey() error {
	path := filepath.Join(s.Dir, identityFile)
	if err := cmp.Or(s.Identity.Save(path), durable.HandOver(path)); err != nil {
		return err
	}
	s.onDisk.Store(nil)
	return nil
}

// shredDrafts destroys the temporary files that a crash left while a file with a key was being replaced.
func shredDrafts(dir, name string) error {
	drafts, err := fs.Glob(os.DirFS(dir), name+"[0-9]*")
	for _, draft := range drafts {
		path := filepath.Join(dir, draft)
		err = errors.Join(err, durable.Zero(path), os.Remove(path))
	}
	return err
}

package folder

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// ErrNoSite means that a folder is no server's, and that no kit was given to make it one.
var ErrNoSite = errors.New("holds no site")

// spoolBytes is how far the file cache's files may get ahead of a slow disk. It is about forty pages' bodies.
const spoolBytes = 64 << 20

// A Server is a server's open folder.
type Server struct {
	Dir       string
	Identity  *kit.Identity
	Store     *diskstore.Store
	FileCache *diskstore.Spool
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
	_, err = newIdentity(dir, k)
	return err
}

// OpenServer opens a server's folder. If k is given it must be the site's kit, and it makes a replacement
// server of a folder that has no sound identity.
func OpenServer(dir string, k *kit.Kit, options diskstore.Options) (*Server, error) {
	switch {
	case IsPhone(dir):
		return nil, fmt.Errorf("%s is a phone's folder, not a server's", dir)
	case k == nil && !IsServer(dir):
		return nil, fmt.Errorf("%s %w", dir, ErrNoSite)
	}
	st, err := diskstore.Open(filepath.Join(dir, storeDir), options)
	if err != nil {
		return nil, explainLock(err, dir, "server")
	}
	s := &Server{Dir: dir, Store: st}
	var fileCache *diskstore.FileCache
	s.Identity, err = identity(dir, k)
	if err == nil {
		fileCache, err = diskstore.OpenFileCache(filepath.Join(dir, fileCacheDir), s.Identity.DiskKey())
	}
	if err != nil {
		st.Close()
		return nil, err
	}
	fileCache.Throttle = options.Throttle
	s.FileCache = diskstore.NewSpool(fileCache, spoolBytes)
	return s, nil
}

// ReadServer opens a server's folder as it is now, and takes no lock. It changes no file.
func ReadServer(dir string) (*Server, error) {
	id, err := LoadIdentity(dir)
	if err != nil {
		return nil, err
	}
	st, err := ReadStore(dir)
	fileCache := diskstore.ReadFileCache(filepath.Join(dir, fileCacheDir), id.DiskKey())
	return &Server{Dir: dir, Identity: id, Store: st, FileCache: diskstore.NewSpool(fileCache, spoolBytes)}, err
}

// LoadIdentity reads the identity of the server whose folder is dir.
func LoadIdentity(dir string) (*kit.Identity, error) {
	id, err := kit.LoadIdentity(filepath.Join(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", dir, ErrNoSite)
	}
	return id, err
}

func identity(dir string, k *kit.Kit) (*kit.Identity, error) {
	id, err := LoadIdentity(dir)
	switch {
	case k == nil:
		return id, err
	case err == nil:
		if err := k.Matches(id.Server); err != nil {
			return nil, fmt.Errorf("%w; if the kit is the right one, give it an empty folder", err)
		}
		return id, recertify(dir, id, k)
	case errors.Is(err, ErrNoSite), errors.Is(err, kit.ErrIdentityDamaged):
		return newIdentity(dir, k)
	}
	return nil, err
}

// recertify replaces a TLS intermediate that an earlier release made without name constraints. Only the kit can.
func recertify(dir string, id *kit.Identity, k *kit.Kit) error {
	old := id.Issuer
	if err := k.Certify(id); err != nil || bytes.Equal(old, id.Issuer) {
		return err
	}
	return id.Save(filepath.Join(dir, identityFile))
}

func newIdentity(dir string, k *kit.Kit) (*kit.Identity, error) {
	id, err := k.NewIdentity(rand.Reader)
	if err != nil {
		return nil, err
	}
	return id, id.Save(filepath.Join(dir, identityFile))
}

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
	s.FileCache.Flush()
	return s.Store.Close()
}

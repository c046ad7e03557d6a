package folder

import (
	"errors"
	"fmt"
	"path/filepath"

	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// ErrNoStore means that a server's folder has an identity, and no store.
var ErrNoStore = errors.New("has no store")

// ReadStore opens the store of a server's or a phone's folder as it is now, and changes nothing.
// The folder's owner may be running.
func ReadStore(dir string, source KeySource) (*Store, error) {
	switch {
	case IsPhone(dir):
		return OpenPhone(dir, diskstore.Options{ReadOnly: true})
	case !IsServer(dir):
		return nil, fmt.Errorf("%s is neither a server's folder nor a phone's", dir)
	}
	s, err := ReadServer(dir, source)
	if err != nil {
		return nil, err
	}
	return s.Store, nil
}

// readFiles opens a folder's store for reading, beneath its encryption.
func readFiles(dir string) (*diskstore.Store, error) {
	name := storeDir
	if IsPhone(dir) {
		name = phoneDir
	} else if !exists(dir, storeDir) {
		return nil, fmt.Errorf("%s %w", dir, ErrNoStore)
	}
	return diskstore.Open(filepath.Join(dir, name), diskstore.Options{ReadOnly: true})
}

// ChecksumFaults checks the checksum of every record in a folder. That needs no key.
func ChecksumFaults(dir string) ([]string, error) {
	beneath, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	return beneath.Damage(), beneath.Close()
}

// Hollow reports whether a server's folder has no record, though it is neither a new site's nor a standby's. A copy that was
// stopped early is so. That needs no key.
func Hollow(dir string) bool {
	if !IsServer(dir) || NeverServed(dir) || LoadStandby(dir) != nil {
		return false
	}
	beneath, err := readFiles(dir)
	if err != nil {
		return false // whoever reads the store is told why
	}
	defer beneath.Close()
	return cryptstore.Blank(beneath)
}

// ReadFileCache opens the file cache of a server's folder for reading.
func ReadFileCache(dir string, id *kit.Identity) store.FileCache {
	return diskstore.ReadFileCache(filepath.Join(dir, fileCacheDir), id.DiskKey())
}

// NeverServed reports whether dir was made by Init, and has yet to open the site's first term.
func NeverServed(dir string) bool { return exists(dir, newSiteFile) }

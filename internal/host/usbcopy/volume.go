// Package usbcopy keeps a continuous, encrypted copy of a site's history in a folder that may vanish and come back
// at any moment, as on a USB stick. The copy is a mirror: the phone engine, on an encrypting store.
package usbcopy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// Why a folder has no copy to offer.
var (
	ErrAbsent  = errors.New("the folder is not there")
	ErrNoCopy  = errors.New("it holds no copy of this site")
	ErrForeign = errors.New("it holds a copy of another site, under this site's name; rename it or move it away")
	errRivals  = errors.New("it holds the copy of another kit that has this one's number")
)

// pulled is replaced by tests, which have no disk to pull.
var pulled = deviceGone

// A Site is what it takes to find and open a copy. The kit gives it, and so does a server's identity.
type Site struct {
	Key        trust.Key
	Secret     [32]byte
	writer     trust.Key // of a private copy
	kitChanges int       // how many led to the writer's kit
}

// SiteOf is the shared copy of a server's site. Only servers of the site's first kit write that.
func SiteOf(id *kit.Identity) Site {
	if n := len(id.EarlierKeys); n > 0 {
		return Site{Key: id.Server.Site, Secret: id.EarlierKeys[n-1]}
	}
	return Site{Key: id.Server.Site, Secret: id.CopyKey}
}

// path is the site's own folder inside dir, so that one stick can serve several sites. It may be dir itself.
func (s Site) path(dir string) string {
	name := "lifeboat-copy-" + kit.Code(s.Key)
	dir = filepath.Clean(dir)
	if strings.HasPrefix(filepath.Base(dir), name) {
		dir = filepath.Dir(dir)
	}
	if s.writer != (trust.Key{}) {
		name += privateMark + hex.EncodeToString(s.writer[:])
	}
	if s.kitChanges > 0 {
		name += kitMark + strconv.Itoa(s.kitChanges+1)
	}
	return filepath.Join(dir, name)
}

// A Volume is an open copy, decrypted.
type Volume struct {
	store.Store
	disk *diskstore.Store
	lock string
	mine fs.FileInfo // the lock file as it was when opened
}

// Read opens the site's copy in dir and changes nothing, so the stick may be full, write-protected or in use.
func Read(dir string, site Site) (*Volume, error) {
	v, err := open(dir, site, diskstore.Options{ReadOnly: true})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w (code %s)", dir, ErrNoCopy, kit.Code(site.Key))
	}
	return v, err
}

// open never makes dir itself. While a stick is out, that would put the copy on the server's own disk.
func open(dir string, site Site, options diskstore.Options) (*Volume, error) {
	if info, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) || err == nil && pulled(info) {
		return nil, fmt.Errorf("%s: %w", dir, ErrAbsent)
	}
	path := site.path(dir)
	if !options.ReadOnly {
		if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	options.Whole = true // a stick with read errors is failing, and should be changed
	options.Remember = Remember
	disk, err := diskstore.Open(path, options)
	if err != nil {
		return nil, err
	}
	v := &Volume{Store: cryptstore.New(disk, site.Secret), disk: disk, lock: filepath.Join(path, durable.LockName)}
	if v.foreign() {
		whose := ErrForeign
		if site.kitChanges > 0 {
			whose = errRivals
		}
		return nil, errors.Join(fmt.Errorf("%s: %w", path, whose), v.Close())
	}
	v.mine, _ = os.Stat(v.lock) // if it is gone already, present says so
	return v, nil
}

// foreign reports whether records are intact on the disk, and none of them is under this copy's secret. Their keys are
// in the clear, so a mirror would report runs that this site never had.
func (v *Volume) foreign() (foreign bool) {
	for key := range v.List() {
		if _, err := v.Get(key); err == nil {
			return false
		}
		if _, err := v.disk.Get(key); err == nil {
			foreign = true
		}
	}
	return foreign
}

// present reports whether the folder is still the one that was opened, and not gone or another stick's.
func (v *Volume) present() bool {
	now, err := os.Stat(v.lock)
	return err == nil && v.mine != nil && os.SameFile(v.mine, now) && !pulled(now)
}

// Close frees the folder. It writes nothing, since what is at that path now may be something else.
func (v *Volume) Close() error { return v.disk.CutPower() }

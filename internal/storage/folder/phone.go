package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// OpenPhone opens a phone's store, and makes an empty one if there is none. Its key is in files beside it.
func OpenPhone(dir string, options diskstore.Options) (*Store, error) {
	return OpenPhoneWith(KeyFilesOf(dir), dir, options)
}

// OpenPhoneWith is OpenPhone for a platform that has a key store.
func OpenPhoneWith(keys KeyStore, dir string, options diskstore.Options) (*Store, error) {
	if IsServer(dir) {
		return nil, fmt.Errorf("%s is a server's folder; a phone needs a folder of its own", dir)
	}
	hasKey := slices.ContainsFunc(keyFileNames, func(name string) bool { return exists(filepath.Join(dir, phoneDir), name) })
	options.MarkBlank = !options.ReadOnly || hasKey // an erasure destroys the keys before the manifest
	beneath, err := openFiles(filepath.Join(dir, phoneDir), options)
	if err != nil {
		return nil, explainLock(err, dir, "phone")
	}
	if !options.ReadOnly && len(beneath.List())+len(beneath.Damage()) == 0 {
		if err := EraseCharts(dir); err != nil { // they are an earlier enrolment's, and would pass for the next one's
			return nil, errors.Join(err, beneath.Close())
		}
	}
	st, err := decryptPhone(beneath, keys, !options.ReadOnly)
	if errors.Is(err, ErrNoKey) || errors.Is(err, cryptstore.ErrWrongKey) {
		err = fmt.Errorf("%s cannot be read: %w. Put back phone/%s from a backup of this folder, or join again in an empty one", dir, err, keyFileNames[0])
	}
	if err != nil {
		return nil, errors.Join(err, beneath.Close())
	}
	if !options.ReadOnly {
		markEnrolment(dir)
	}
	return st, nil
}

// decryptPhone draws a key only for a store that has no encrypted record, and its disk takes none until that is saved.
func decryptPhone(beneath *diskstore.Store, keys KeyStore, owner bool) (*Store, error) {
	key, err := keys.Load()
	fresh := errors.Is(err, ErrNoKey) && !cryptstore.HasEncrypted(beneath)
	if fresh {
		_, err = rand.Read(key[:])
	}
	if err != nil {
		return nil, err
	}
	st, err := decrypt(beneath, key)
	if err != nil || !owner {
		return st, err
	}
	// A phone with a full disk must still start, and hand over what it has.
	unsaved := keys.Save(key) != nil && fresh
	beneath.SetFull(unsaved)
	st.startUpgradeAfter(beneath, func() error {
		if !unsaved {
			return nil
		}
		err := keys.Save(key)
		unsaved = err != nil
		beneath.SetFull(unsaved)
		return err
	})
	return st, nil
}

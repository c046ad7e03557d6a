package folder

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/durable"
)

const kitsMadeFile = "kits-made"

// KitsMade is the public keys of the kits that a blank folder's first run has made, the newest last.
func KitsMade(dir string) (sites []trust.Key, _ error) {
	data, err := os.ReadFile(filepath.Join(dir, kitsMadeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for key := range slices.Chunk(data, len(trust.Key{})) {
		if len(key) == len(trust.Key{}) {
			sites = append(sites, trust.Key(key))
		}
	}
	return sites, err
}

// NoteKitMade adds to those, so that a kit can found its site even after a restart.
func NoteKitMade(dir string, site trust.Key) error {
	sites, err := KitsMade(dir)
	if err := cmp.Or(err, durable.MkdirAll(dir)); err != nil {
		return err
	}
	var data []byte
	for _, key := range append(sites, site) {
		data = append(data, key[:]...)
	}
	return durable.WriteFile(filepath.Join(dir, kitsMadeFile), data)
}

// ForgetKitsMade is for a folder that is no longer blank. Were it to lose its identity, it must not found the site again.
func ForgetKitsMade(dir string) error {
	if err := os.Remove(filepath.Join(dir, kitsMadeFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

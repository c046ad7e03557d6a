package folder

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/store/cryptstore"
)

// ErrNoKey means that a key store has no key: none was saved, or it has been destroyed.
var ErrNoKey = errors.New("the key of its records is missing or damaged")

// A KeyStore keeps the key of one phone's store. A host whose platform has a key store of its own, as Android has,
// implements this with it.
type KeyStore interface {
	// Load fails with ErrNoKey only if the key is known to be gone. Any other error may pass.
	Load() ([32]byte, error)
	// Save returns once the key is durable. It is called at every start, so that it can mend a damaged copy.
	Save(key [32]byte) error
	// Destroy leaves no way to the key.
	Destroy() error
}

// keyFileNames are two, so that one damaged sector does not cost a whole phone.
var keyFileNames = []string{"key-a", "key-b"}

// KeyFiles is the KeyStore of a machine that has no other. It keeps the key beside the records, so it lets them be erased,
// and does not hide them from someone who has the whole folder. Each file is the key, and then its SHA-256.
type KeyFiles struct {
	dir  string
	seal cipher.AEAD // nil unless the key is encrypted in its files
}

// SealedBy gives key files that have the key encrypted under a platform's own, and so are of no use without that.
// The cipher must choose its own nonces. Load fails with cryptstore.ErrWrongKey under any other.
func (f KeyFiles) SealedBy(seal cipher.AEAD) KeyFiles { return KeyFiles{f.dir, seal} }

// KeyFilesOf gives the key files of the phone whose folder is dir.
func KeyFilesOf(dir string) KeyFiles { return KeyFiles{dir: filepath.Join(dir, phoneDir)} }

func (f KeyFiles) read(name string) (key [32]byte, err error) {
	data, err := os.ReadFile(filepath.Join(f.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	content := data[:max(0, len(data)-sha256.Size)]
	if !bytes.Equal(data, withChecksum(content)) {
		return key, ErrNoKey
	}
	if f.seal != nil {
		content, err = f.seal.Open(nil, nil, content, nil)
	}
	if err != nil || len(content) != len(key) {
		return key, cryptstore.ErrWrongKey
	}
	return [32]byte(content), nil
}

func (f KeyFiles) encode(key [32]byte) []byte {
	if f.seal != nil {
		return withChecksum(f.seal.Seal(nil, nil, key[:], nil))
	}
	return withChecksum(key[:])
}

func withChecksum(content []byte) []byte {
	sum := sha256.Sum256(content)
	return slices.Concat(content, sum[:])
}

// Load implements KeyStore.
func (f KeyFiles) Load() ([32]byte, error) {
	failure := ErrNoKey
	for _, name := range keyFileNames {
		key, err := f.read(name)
		if err == nil {
			return key, nil
		} else if !errors.Is(err, ErrNoKey) {
			failure = err
		}
	}
	return [32]byte{}, failure
}

// Save implements KeyStore.
func (f KeyFiles) Save(key [32]byte) (err error) {
	for _, name := range keyFileNames {
		if have, errRead := f.read(name); errRead != nil || have != key {
			path := filepath.Join(f.dir, name)
			err = errors.Join(err, cmp.Or(durable.WriteFile(path, f.encode(key)), durable.HandOver(path)))
		}
	}
	return err
}

// Destroy implements KeyStore.
func (f KeyFiles) Destroy() (err error) {
	for _, name := range keyFileNames {
		path := filepath.Join(f.dir, name)
		err = errors.Join(err, shredDrafts(f.dir, name), durable.Zero(path), os.RemoveAll(path))
	}
	return err
}

// Damage names a copy that is not sound, while the other is.
func (f KeyFiles) Damage() (damage []string) {
	if _, err := f.Load(); err != nil {
		return nil
	}
	for _, name := range keyFileNames {
		if _, err := f.read(name); err != nil {
			damage = append(damage, name+": this copy of the phone's key is missing or damaged")
		}
	}
	return damage
}

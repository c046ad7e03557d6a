package native

import (
	"crypto/aes"
	"crypto/cipher"

	"lifeboat/internal/storage/folder"
)

// keysOf gives the place for the key of the store in a folder.
func keysOf(dir string, shell *Shell) folder.KeyStore {
	if shell == nil {
		return folder.KeyFilesOf(dir)
	}
	return wrappedKeys{folder.KeyFilesOf(dir), shell.key}
}

// wrappedKeys keeps a store's key encrypted under the shell's. A key is two random blocks, so the bare cipher hides it.
// It needs no tag either: a store refuses a key that is not its own.
type wrappedKeys struct {
	folder.KeyStore
	cipher cipher.Block
}

func (w wrappedKeys) Load() ([32]byte, error) {
	wrapped, err := w.KeyStore.Load()
	return eachBlock(wrapped, w.cipher.Decrypt), err
}

func (w wrappedKeys) Save(key [32]byte) error {
	return w.KeyStore.Save(eachBlock(key, w.cipher.Encrypt))
}

func eachBlock(in [32]byte, crypt func(dst, src []byte)) (out [32]byte) {
	crypt(out[:], in[:])
	crypt(out[aes.BlockSize:], in[aes.BlockSize:])
	return out
}

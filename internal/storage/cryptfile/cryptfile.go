// Package cryptfile encrypts a file that is written once, from start to end, and then read at any offset.
//
// A file is a row of blocks of 4,096 bytes, of which the last may be shorter. Each is a random nonce and the AES-256-GCM
// of its part of the content. The key is derived from the disk's key and the file's name. The additional data is the
// block's number, and whether it is the last.
//
// Its invariants:
//  1. A read gives exactly what was written, or an error. A block that is altered, moved or from another file, and a file
//     that was cut short, give store.ErrDamaged.
//  2. Damage costs only the blocks that it touches, since there is no header.
//
// A file's name and length are not hidden, so a name must say nothing of any patient.
package cryptfile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
)

const (
	blockSize   = 4096
	added       = 12 + 16 // the nonce and the tag
	contentSize = blockSize - added
)

// A Key encrypts the files of one disk.
type Key = [32]byte

// ContentLength is how many bytes were written to a file that has the given length on disk.
func ContentLength(onDisk int64) int64 {
	return onDisk/blockSize*contentSize + max(0, onDisk%blockSize-added)
}

func cipherOf(key Key, name string) cipher.AEAD {
	// These calls fail only for lengths other than the fixed ones here.
	fileKey, _ := hkdf.Expand(sha256.New, key[:], "lifeboat 1 file "+name, 32)
	block, _ := aes.NewCipher(fileKey)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func additionalData(block int64, last bool) []byte {
	number := uint64(block) << 1
	if last {
		number |= 1
	}
	return binary.BigEndian.AppendUint64(nil, number)
}

package share

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

// ErrSpoiled is returned when symbols do not decode to a block, because some of them are forged or damaged.
var ErrSpoiled = errors.New("the symbols do not agree")

// The prefixes keep these two hashes apart from every hash that is used as a name or a proof.
const (
	keyPrefix  = "lifeboat 1 share key\n"
	maskPrefix = "lifeboat 1 share mask\n"
)

const (
	lengthBytes = 4
	keyBytes    = sha256.Size
)

// WidthOf is the bytes in each symbol of a block of so many bytes.
func WidthOf(size int) int { return (lengthBytes + size + keyBytes + K - 1) / K }

// wrap is an all-or-nothing transform. The key is hidden under a hash of all that it encrypts:
//
//	plain   = length(4) ‖ data ‖ zeros, to K symbols less 32 bytes
//	key     = SHA-256(keyPrefix ‖ plain)
//	hidden  = AES-256-CTR(key, plain), with a counter from zero
//	wrapped = hidden ‖ (key XOR SHA-256(maskPrefix ‖ hidden))
func wrap(data []byte) []byte {
	wrapped := make([]byte, K*WidthOf(len(data)))
	body, maskedKey := splitOffKey(wrapped)
	binary.BigEndian.PutUint32(body, uint32(len(data)))
	copy(body[lengthBytes:], data)
	key := hashUnder(keyPrefix, body)
	crypt(key, body)
	subtle.XORBytes(maskedKey, key, hashUnder(maskPrefix, body))
	return wrapped
}

// unwrap undoes wrap in place. The key is a hash of the data, so one wrong bit anywhere is found.
func unwrap(wrapped []byte) ([]byte, error) {
	body, key := splitOffKey(wrapped)
	subtle.XORBytes(key, key, hashUnder(maskPrefix, body))
	crypt(key, body)
	data := body[lengthBytes:]
	length := binary.BigEndian.Uint32(body)
	if !bytes.Equal(key, hashUnder(keyPrefix, body)) || uint64(length) > uint64(len(data)) {
		return nil, ErrSpoiled
	}
	return data[:length], nil
}

func splitOffKey(wrapped []byte) (body, key []byte) {
	end := len(wrapped) - keyBytes
	return wrapped[:end], wrapped[end:]
}

func hashUnder(prefix string, data []byte) []byte {
	h := sha256.New()
	h.Write([]byte(prefix))
	h.Write(data)
	return h.Sum(nil)
}

func crypt(key, data []byte) {
	block, _ := aes.NewCipher(key) // a hash is a key of the right length
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

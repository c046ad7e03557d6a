package trust

// scripts/build-soak adds this file to the package trust, in the soak's binary alone.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
)

// verdictsKept bounds the memory that remembered verdicts take.
const verdictsKept = 1 << 16

// A signatureCheck is all that a verdict depends on.
type signatureCheck struct {
	key       Key
	message   [sha256.Size]byte
	signature Signature
}

var (
	verdictsLock sync.Mutex
	verdicts     = map[signatureCheck]bool{}
)

// verifyOnce answers as ed25519.Verify does. Every simulated phone checks the same seals, so most checks are repeats.
func verifyOnce(key, message, signature []byte) bool {
	check := signatureCheck{Key(key), sha256.Sum256(message), Signature(signature)}
	verdictsLock.Lock()
	valid, known := verdicts[check]
	verdictsLock.Unlock()
	if known {
		return valid
	}
	valid = ed25519.Verify(key, message, signature)
	verdictsLock.Lock()
	defer verdictsLock.Unlock()
	if len(verdicts) >= verdictsKept {
		clear(verdicts)
	}
	verdicts[check] = valid
	return valid
}

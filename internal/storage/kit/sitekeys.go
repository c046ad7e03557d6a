package kit

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
)

// DirectoryKey locks the counts and the snapshots that phones keep. It is the same on every server of the site.
func (id *Identity) DirectoryKey() [32]byte { return id.derive("directory key") }

// HandoverKey opens the files of phones that cannot come. It is the same on every server of the site.
func (id *Identity) HandoverKey() *ecdh.PrivateKey {
	seed := id.derive("handover key")
	return must(ecdh.X25519().NewPrivateKey(seed[:]))
}

// DiskKey encrypts a server's store and caches. It is the same on every server of the site, so the kit opens a folder
// even after its identity is lost.
func (id *Identity) DiskKey() [32]byte { return id.derive("disk key") }

// derive is HKDF-Expand-SHA-256(copy key, "lifeboat 1 " ‖ use).
func (id *Identity) derive(use string) [32]byte {
	if id.CopyKey == [32]byte{} {
		panic("kit: a key was asked of an identity that has no secrets") // anyone could work such a key out
	}
	return [32]byte(must(hkdf.Expand(sha256.New, id.CopyKey[:], "lifeboat 1 "+use, 32)))
}

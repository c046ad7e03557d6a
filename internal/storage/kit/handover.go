package kit

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
)

// DirectoryKey locks the counts and the snapshots that phones keep. It is the same on every server of the site.
func (id *Identity) DirectoryKey() [32]byte {
	return [32]byte(must(hkdf.Expand(sha256.New, id.CopyKey[:], "lifeboat 1 directory key", 32)))
}

// HandoverKey opens the files of phones that cannot come. It is the same on every server of the site.
func (id *Identity) HandoverKey() *ecdh.PrivateKey {
	seed := must(hkdf.Expand(sha256.New, id.CopyKey[:], "lifeboat 1 handover key", 32))
	return must(ecdh.X25519().NewPrivateKey(seed))
}

// DiskKey encrypts a server's store and caches. It is the same on every server of the site, so the kit opens a folder
// even after its identity is lost.
func (id *Identity) DiskKey() [32]byte {
	return [32]byte(must(hkdf.Expand(sha256.New, id.CopyKey[:], "lifeboat 1 disk key", 32)))
}

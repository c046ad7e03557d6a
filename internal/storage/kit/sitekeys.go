package kit

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
)

// DirectoryKey locks the counts and the snapshots that phones keep. It is the same on every server of a kit.
func (id *Identity) DirectoryKey() [32]byte { return id.derive("directory key") }

// HandoverKey opens the files of phones that cannot come. It is the same on every server of a kit.
func (id *Identity) HandoverKey() *ecdh.PrivateKey {
	seed := id.derive("handover key")
	return must(ecdh.X25519().NewPrivateKey(seed[:]))
}

// DiskKey encrypts a server's store and caches. It is the same on every server of a kit, so the kit opens a folder
// even after its identity is lost.
func (id *Identity) DiskKey() [32]byte { return id.derive("disk key") }

// Earlier has an identity for each kit before this server's, the latest first. They have no server, and give only the keys
// that open what was encrypted in those kits' time.
func (id *Identity) Earlier() (earlier []*Identity) {
	for _, key := range id.EarlierKeys {
		earlier = append(earlier, &Identity{CopyKey: key})
	}
	return earlier
}

// HandoverKeys is HandoverKey, and then those of the earlier kits.
func (id *Identity) HandoverKeys() []*ecdh.PrivateKey {
	keys := []*ecdh.PrivateKey{id.HandoverKey()}
	for _, earlier := range id.Earlier() {
		keys = append(keys, earlier.HandoverKey())
	}
	return keys
}

// EarlierDiskKeys is the DiskKey of each earlier kit.
func (id *Identity) EarlierDiskKeys() (keys [][32]byte) {
	for _, earlier := range id.Earlier() {
		keys = append(keys, earlier.DiskKey())
	}
	return keys
}

// derive is HKDF-Expand-SHA-256(copy key, "lifeboat 1 " ‖ use).
func (id *Identity) derive(use string) [32]byte {
	if id.CopyKey == [32]byte{} {
		panic("kit: a key was asked of an identity that has no secrets") // anyone could work such a key out
	}
	return [32]byte(must(hkdf.Expand(sha256.New, id.CopyKey[:], "lifeboat 1 "+use, 32)))
}

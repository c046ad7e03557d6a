package bundle

import (
	"bytes"
	"crypto/ecdh"
	"io"
	"slices"

	"golang.org/x/crypto/nacl/box"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/unlock"
)

const (
	lockedMagic = "lifeboat rescue 2\n"
	// A file of version 1 is a Locked alone, with no consent and no left shares.
	firstLockedMagic = "lifeboat rescue 1\n"
)

// A Locked is a rescue file: a bundle that only the kit, or the files of enough phones together, can open.
type Locked struct {
	_ struct{} `cbor:",toarray"`
	// Key is what it is locked for, with this phone's share. So to save a file is to consent to the opening of the others.
	Key unlock.RescueKey
	// Others is its shares of the site's other rescue keys, since a phone with an older roster may have chosen one of those.
	Others []unlock.RescueKey
	Box    []byte // a NaCl sealed box of the bundle
	// Consent opens any shares that were left for this phone, in the others' Left.
	Consent unlock.Consent      `cbor:"-"`
	Left    []unlock.LeftShares `cbor:"-"`
}

// lockedFile is what a file holds.
type lockedFile struct {
	_       struct{} `cbor:",toarray"`
	Locked  Locked
	Consent unlock.Consent
	Left    []unlock.LeftShares
}

// RescueFile is everything on a phone, locked so that it takes more than half of the site's phones to open, and never
// more than three. Two kinds of phone write it unlocked, since their records could otherwise never be rescued: a site's
// only phone, and one that has yet to be welcomed by a server which deals keys.
func RescueFile(p *phone.Phone, random io.Reader) ([]byte, error) {
	plain := Of(p).Marshal()
	var key unlock.RescueKey
	if keys := p.Keys(); keys != nil {
		for _, candidate := range keys.Rescue {
			if candidate.Quorum <= phonesInUse(p.Roster())/2+1 {
				key = candidate
			}
		}
	}
	if key.Quorum == 0 {
		return plain, nil
	}
	sealed, err := box.SealAnonymous(nil, plain, &key.Public, random)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(p.RescueKeys(), func(other unlock.RescueKey) bool { return other == key })
	body := pack.Encode(lockedFile{Locked: Locked{Key: key, Others: others, Box: sealed}, Consent: p.Consent(), Left: p.Roster().LeftShares()})
	sum := event.Digest(body)
	return slices.Concat([]byte(lockedMagic), sum[:], body), nil
}

// phonesInUse counts the enrolments that are neither revoked nor written off.
func phonesInUse(known *roster.Roster) int {
	inUse := map[event.PhoneID]bool{}
	for _, m := range known.Members() {
		if !m.Revoked && !m.WrittenOff {
			inUse[m.Phone] = true
		}
	}
	return len(inUse)
}

// ParseLocked reads a locked rescue file. It reports false for anything else, and for a damaged one.
func ParseLocked(file []byte) (l Locked, ok bool) {
	const sumSize = len(event.Hash{})
	rest, ok := bytes.CutPrefix(file, []byte(lockedMagic))
	var read lockedFile
	var into any = &read
	if !ok {
		rest, ok = bytes.CutPrefix(file, []byte(firstLockedMagic))
		into = &read.Locked
	}
	ok = ok && len(rest) >= sumSize && event.Hash(rest) == event.Digest(rest[sumSize:]) && pack.DecodeStored(rest[sumSize:], into) == nil
	l = read.Locked
	l.Consent, l.Left = read.Consent, read.Left
	return l, ok
}

// Open decrypts the file with the private half of its key.
func (l Locked) Open(private *ecdh.PrivateKey) (Bundle, error) {
	plain, ok := box.OpenAnonymous(nil, l.Box, &l.Key.Public, (*[32]byte)(private.Bytes()))
	if !ok {
		return Bundle{}, ErrNotBundle
	}
	return Parse(plain)
}

package run

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"lifeboat/internal/model/trust"
)

// This file encrypts the runs that are kept by phones which may not read them. Such a run has its usual seal and parts, so
// the phone stores, reports, prunes and returns it like any other. Its index and its bodies are each replaced by
//
//	the list of omitted bodies, if the part has one ‖ encryptedMark ‖ checksum(8) ‖ nonce ‖ secret box
//
// An encrypted part does not match its seal. So code that forgets to decrypt one refuses it as damaged. The phone
// goes by the checksum instead, so that it never counts a damaged copy towards a safe write.

// encryptedMark is long enough that no encoded part begins with it by chance.
const encryptedMark = "\xffcrypt1\xff"

// A Key encrypts runs. Every server of a site has the same one, and no phone has it.
type Key trust.SharedKey

// splitPart separates a part's list of omitted bodies, which is never encrypted, from its content.
func (r *Run) splitPart(place int) (omitted, content []byte) {
	data := r.Data[place]
	if place == restPart {
		if _, bodies, err := r.Seal.splitOmissions(data); err == nil {
			return data[:len(data)-len(bodies)], bodies
		}
	}
	return nil, data
}

const checksumBytes = 8

func checksum(omitted, box []byte) []byte {
	h := sha256.New()
	h.Write(omitted)
	h.Write(box)
	return h.Sum(nil)[:checksumBytes]
}

// boxIn reports false for a part that is not encrypted, and for one that is damaged. Either is then held to its seal.
func boxIn(omitted, content []byte) (box []byte, encrypted bool) {
	rest, marked := bytes.CutPrefix(content, []byte(encryptedMark))
	if !marked || len(rest) < checksumBytes {
		return nil, false
	}
	box = rest[checksumBytes:]
	return box, bytes.Equal(rest[:checksumBytes], checksum(omitted, box))
}

// Encrypt returns a run that shows nothing but its seal and some hashes. It leaves out any slice.
func (k Key) Encrypt(r Run) Run {
	for place := indexPart; place <= restPart; place++ {
		if omitted, content := r.splitPart(place); len(content) > 0 {
			box := trust.SharedKey(k).Encrypt(nil, content)
			r.Data[place] = slices.Concat(omitted, []byte(encryptedMark), checksum(omitted, box), box)
		}
	}
	r.Slice = nil
	return r
}

// Decrypt undoes Encrypt. It leaves alone any part that is not encrypted, or that the key does not open.
func (k Key) Decrypt(r Run) Run {
	for place := indexPart; place <= restPart; place++ {
		omitted, content := r.splitPart(place)
		if box, encrypted := boxIn(omitted, content); encrypted {
			if plain, ok := trust.SharedKey(k).Decrypt(box); ok {
				r.Data[place] = slices.Concat(omitted, plain)
			}
		}
	}
	return r
}

func (r *Run) encryptedParts() (parts Parts) {
	for place := indexPart; place <= restPart; place++ {
		omitted, content := r.splitPart(place)
		if _, encrypted := boxIn(omitted, content); encrypted {
			parts |= 1 << place
		}
	}
	return parts
}

// Encrypted reports whether any part is.
func (r *Run) Encrypted() bool { return r.encryptedParts() != 0 }

// Checkable is the run without its encrypted parts: as much as a phone can hold to the seal.
func (r *Run) Checkable() *Run { return new(r.Only(^r.encryptedParts())) }

package ledger

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Releases up to 0.8.0 hashed a picture with its body, so a fingerprint cannot do without one of those. But the page that
// leaves it out has its digest. This file makes a second fingerprint, which goes by that.

// digestPrefix starts what stands for such a picture in a page's hash.
const digestPrefix = 'D'

var errNoDigest = errors.New("no page has the digest of a missing picture")

func (s *decodedPage) oldPictures() event.Spans { return s.pictures.Minus(s.detached) }

// Digested is the old pictures that are missing, and whose digests are in stored pages.
func (l *Ledger) Digested() event.Spans {
	var digested []event.Span
	for _, page := range l.Pictures().Lacked.Pages() {
		s := l.decodedPages[page]
		lacked := s.oldPictures().Minus(s.held)
		for _, it := range s.items {
			digested = append(digested, it.Omitted().Intersect(lacked)...)
		}
	}
	return event.SpansOf(digested...)
}

// HasOldPictures reports whether any of some positions is that of one.
func (v *View) HasOldPictures(set event.Spans) bool {
	return slices.ContainsFunc(v.decodedPages, func(s *decodedPage) bool { return len(s.oldPictures().Intersect(set)) > 0 })
}

// FingerprintByDigest is FingerprintOf with each old picture's digest in place of its entry.
func (v *View) FingerprintByDigest(set event.Spans) (head event.Hash, _ error) {
	for _, s := range v.decodedPages {
		within := s.known.Intersect(set)
		if len(within) == 0 {
			continue
		}
		hash, err := v.hashByDigest(s, within)
		if err != nil {
			return event.Hash{}, err
		}
		head = event.Link(head, hash)
	}
	return head, nil
}

// hashByDigest remembers what it has worked out for a page with old pictures, which may be many megabytes to read.
func (v *View) hashByDigest(s *decodedPage, within event.Spans) (event.Hash, error) {
	old := s.oldPictures().Intersect(within)
	if len(old) == 0 && slices.Equal(within, s.known) {
		return v.fingerprint(s)
	}
	key := byDigestKey{s.fingerprint, string(within.Append(nil))}
	if hash, known := v.files.byDigest.Load(s.page); known && hash.(byDigest).of == key {
		return hash.(byDigest).hash, nil
	}
	entries, err := v.files.entries(s)
	if err != nil {
		return event.Hash{}, err
	}
	sealed := v.files.sealedDigests(s, old.Minus(s.held))
	page := sha256.New()
	page.Write([]byte{event.PagePrefix})
	var bytes []byte
	for _, e := range event.Pointers(entries) {
		if !within.Has(e.Position) {
			continue
		}
		bytes = e.AppendHashed(bytes[:0])
		if old.Has(e.Position) {
			digest, found := sealed[e.Position]
			if e.Body != nil {
				digest = event.Digest(bytes)
			} else if !found {
				return event.Hash{}, errNoDigest
			}
			bytes = append(append(bytes[:0], digestPrefix), digest[:]...)
		}
		page.Write(bytes)
	}
	hash := event.Hash(page.Sum(nil))
	v.files.byDigest.Store(s.page, byDigest{of: key, hash: hash})
	return hash, nil
}

type byDigestKey struct {
	fingerprint event.Hash
	positions   string
}

type byDigest struct {
	of   byDigestKey
	hash event.Hash
}

// sealedDigests reads the digests that a page's runs have of some entries. It lacks those of a run that cannot be read.
func (f *files) sealedDigests(s *decodedPage, of event.Spans) map[event.Position]event.Hash {
	digests := map[event.Position]event.Hash{}
	for _, it := range s.items {
		if len(it.Omitted().Intersect(of)) == 0 {
			continue
		}
		if r, err := f.runStore.Read(it); err == nil {
			maps.Copy(digests, r.OmittedDigests())
		}
	}
	return digests
}

package ledger

import (
	"slices"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
)

// A page's fingerprint is a hash of its decoded entries. The directory lists the fingerprint of each page under its seal, so
// a page that is listed there need not be decoded before the history is compared with a checkpoint. This file keeps that
// list. It never stands in for an entry: a reader always decodes the page, and so does the final comparison.

// backlog is the pages that are held and not yet decoded.
type backlog struct {
	listed   directory.Fingerprints
	pages    map[event.Span]directory.SealedPage
	unlisted int // how many of those pages are not listed
}

// note takes a page's new version.
func (b *backlog) note(s *decodedPage) {
	if was, had := b.pages[s.page]; had {
		b.count(was, -1)
		delete(b.pages, s.page)
	}
	if s.deferred != nil {
		b.pages[s.page] = sealedPageOf(s.deferred.item)
		b.count(b.pages[s.page], +1)
	}
}

func (b *backlog) count(page directory.SealedPage, sign int) {
	if !b.lists(page) {
		b.unlisted += sign
	}
}

func (b *backlog) lists(page directory.SealedPage) bool {
	_, listed := b.listed[page]
	return listed
}

func sealedPageOf(it runstore.Item) directory.SealedPage {
	return directory.SealedPage{Page: it.Span, Seal: it.Seal}
}

// TakeFingerprints replaces the list. Only servers that have not been revoked may have signed it.
func (l *Ledger) TakeFingerprints(listed directory.Fingerprints) {
	b := &l.backlog
	b.listed, b.unlisted = listed, 0
	for _, page := range b.pages {
		b.count(page, +1)
	}
	slices.SortFunc(l.postponed, l.comparePostponed)
}

// Deferring reports whether any page is held and not yet decoded.
func (l *Ledger) Deferring() bool { return len(l.backlog.pages) > 0 }

// DeferringUnlisted reports whether the fingerprint of any of those is not listed.
func (l *Ledger) DeferringUnlisted() bool { return l.backlog.unlisted > 0 }

// AsListed has a new view take the listed fingerprint of each page that is not yet decoded, and returns it.
func (v *View) AsListed() *View {
	v.takesListed = true
	return v
}

// listedFingerprint fails for a page that is decoded, or is not listed.
func (v *View) listedFingerprint(s *decodedPage) (event.Hash, bool) {
	if s.deferred == nil {
		return event.Hash{}, false
	}
	fingerprint, listed := v.listed[sealedPageOf(s.deferred.item)]
	return fingerprint, listed
}

// fingerprint is the hash of a page's entries. It may have to decode them.
func (v *View) fingerprint(s *decodedPage) (event.Hash, error) {
	if fingerprint, listed := v.listedFingerprint(s); listed && v.takesListed {
		return fingerprint, nil
	}
	return v.files.fingerprint(s)
}

// Sealed gives the seal and the fingerprint of a page, for the directory to list. It fails unless this server has decoded the
// page, and has it in one run that gives that fingerprint by itself.
func (v *View) Sealed(page event.Span) (seal uint64, fingerprint event.Hash, ok bool) {
	s := v.decodedPageAt(page)
	if s == nil || s.deferred != nil || !s.recorded().Covers(page) {
		return 0, fingerprint, false
	}
	i := slices.IndexFunc(s.items, func(it runstore.Item) bool {
		return it.Span == page && canWait(it) && len(it.Omitted().Minus(s.detached)) == 0
	})
	if i < 0 {
		return 0, fingerprint, false
	}
	return s.items[i].Seal, s.fingerprint, true
}

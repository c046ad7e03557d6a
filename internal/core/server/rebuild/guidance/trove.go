package guidance

import (
	"cmp"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A Trove is every snapshot that the server has taken and that covers something missing. Each is stored until nothing is
// missing, whatever becomes of its signer, since no later snapshot has the lost entries.
type Trove struct {
	history *history.History
	relics  Relics
	keys    directory.Keys
	unsafe  func(event.Spans) event.Spans

	snapshots []*taken
	additions int // how many times sections have been stored
}

// taken is what has come of one snapshot.
type taken struct {
	span   event.Spans
	signer event.Term
	seen   directory.Sections

	// These are empty if it covers nothing that was missing.
	stored  []section
	guide   directory.Guide
	gleaned event.Spans // the written-off positions that it has
}

// A section is one part of a snapshot, decoded.
type section struct {
	part   directory.Part
	digest event.Hash
	guide  directory.Guide
}

// decode is safe on any goroutine.
func decode(keys directory.Keys, parts []directory.Part) (sections []section) {
	for _, p := range parts {
		sections = append(sections, section{part: p, digest: p.Digest(), guide: directory.Guide{}.With(keys.Unlock(p))})
	}
	return sections
}

// OpenTrove starts with what was taken before a restart. The function says which of some positions are not yet safe.
func OpenTrove(h *history.History, relics Relics, keys directory.Keys, unsafe func(event.Spans) event.Spans) *Trove {
	t := &Trove{history: h, relics: relics, keys: keys, unsafe: unsafe}
	for _, s := range decode(keys, relics.read(directory.Kind.IsSection)) {
		if of, fresh := t.see(s.part.Name); fresh {
			of.add(s)
		}
	}
	return t
}

// named is blank if nothing of that snapshot has come.
func (t *Trove) named(span event.Spans, signer event.Term) *taken {
	for _, s := range t.snapshots {
		if s.signer == signer && slices.Equal(s.span, span) {
			return s
		}
	}
	return &taken{span: span, signer: signer}
}

// see notes that a section has come, and reports whether it had not before.
func (t *Trove) see(name directory.Name) (of *taken, fresh bool) {
	of = t.named(name.Span, name.Signer)
	if of.seen == 0 {
		t.snapshots = append(t.snapshots, of)
	}
	fresh = of.seen&name.Kind.Section() == 0
	of.seen |= name.Kind.Section()
	return of, fresh
}

func (of *taken) add(s section) {
	of.stored = append(of.stored, s)
	of.guide = of.guide.Join(s.guide)
}

// keep stores those of some sections that cover anything missing.
func (t *Trove) keep(sections []section) {
	for _, s := range sections {
		if of, fresh := t.see(s.part.Name); fresh && t.covered(s.guide) > 0 {
			t.relics.keep(s.part)
			of.add(s)
			t.additions++
		}
	}
}

// firstLacking is a stretch of one page in which the first missing entry lies. It is not valid if none is missing.
// A picture that lacks only its blob does not count, since no snapshot has one.
func (t *Trove) firstLacking() event.Span {
	h := t.history
	for piece := range h.Extent.Minus(h.Runs.Holdings().Whole).ByPage() {
		if !h.Ledger.RecordedIn(piece.Page()).Covers(piece) {
			return piece
		}
	}
	return event.Span{}
}

// covered is how many missing entries a guide's snapshot covers.
func (t *Trove) covered(g directory.Guide) int {
	h := t.history
	set := g.Snapshot().Covers.Intersect(h.Extent).Minus(h.Runs.Holdings().Whole)
	return set.Len() - h.Ledger.CountHeld(set)
}

// best is the snapshot that passes a test and covers most of what is missing, or else has most charts. It is blank if none does.
func (t *Trove) best(test func(*taken) bool) *taken {
	candidates := slices.DeleteFunc(slices.Clone(t.snapshots), func(s *taken) bool { return len(s.stored) == 0 || !test(s) })
	if len(candidates) == 0 {
		return &taken{}
	}
	return slices.MaxFunc(candidates, func(a, b *taken) int {
		return cmp.Or(
			t.covered(a.guide)-t.covered(b.guide),
			len(a.guide.Snapshot().Charts)-len(b.guide.Snapshot().Charts),
		)
	})
}

// Names is a snapshot that is only for naming the patients who lack entries. It covers nothing if none has been taken.
func (t *Trove) Names() *directory.Snapshot {
	return t.best(func(*taken) bool { return true }).guide.Snapshot()
}

// precious reports whether a snapshot has an entry that is missing, or that has been gleaned and is not yet safe.
func (t *Trove) precious(of *taken) bool {
	h := t.history
	missing := func(at event.Position) bool { return h.Extent.Has(at) && !h.Ledger.RecordedIn(at.Page()).Has(at) }
	return of.guide.Snapshot().HasAny(missing) || len(of.gleaned) > 0 && len(t.unsafe(of.gleaned)) > 0
}

// isRelic reports whether the roster lists every stored section of a snapshot as one.
func (t *Trove) isRelic(of *taken) bool {
	listed := t.history.Roster.RelicSections(of.signer, of.span)
	return !slices.ContainsFunc(of.stored, func(s section) bool { return !slices.Contains(listed, s.digest) })
}

// Unlisted is the stored sections that the roster should list as relics, of those whose signers pass a test.
func (t *Trove) Unlisted(signers func(event.Term) bool) (relics []roster.Relic) {
	for _, of := range t.snapshots {
		if !signers(of.signer) {
			continue
		}
		relic := roster.Relic{Signer: of.signer, Span: of.span}
		listed := t.history.Roster.RelicSections(of.signer, of.span)
		for _, s := range of.stored {
			if !slices.Contains(listed, s.digest) {
				relic.Sections = append(relic.Sections, s.digest)
			}
		}
		if len(relic.Sections) > 0 {
			relics = append(relics, relic)
		}
	}
	return relics
}

// release deletes every snapshot, unless one is precious.
func (t *Trove) release() {
	if slices.ContainsFunc(t.snapshots, t.precious) {
		return
	}
	for _, of := range t.snapshots {
		for _, s := range of.stored {
			t.relics.drop(s.part)
		}
	}
	t.snapshots = nil
}

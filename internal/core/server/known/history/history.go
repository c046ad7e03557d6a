// Package history is what a server has of a site's record, and how much it knows to exist. The other parts of the
// server share one History and decide from it. It decides only which positions count as the site's.
//
// A History has three layers. The roster says who may seal what. The run store has the sealed runs, and is the only
// durable form of an entry. The ledger is the decoded view of those runs. Beside them it keeps the extent: every
// position that anyone has shown to be stamped. What is in the extent and not held in the ledger is missing.
//
// Its invariants:
//  1. The extent of each term starts at its first position and has no break, because positions are given out densely.
//     So one report of a late position reveals every gap before it.
//  2. The open term's extent grows only by this server's own commits. Nobody else stamps in that term, so a phone's
//     claim about it can add nothing true.
//  3. No void position is in the extent. A position is void if a revoked server stamped it beyond what its revocation
//     allows. Otherwise a stolen server could keep the site in a state of gaps for ever. Those that a sound server had found
//     missing still count as missing (voidgaps.go).
//  4. Nor is a position of another server's term, if nobody but a revoked server has said that it exists.
//
// # Limits
//
// These bound promise 4 in docs/internals/promises.md.
//
//   - An entry may be missing with no index if it was stamped while there were under three phones, or if its term's opening is
//     damaged everywhere.
//   - A write that was never stamped is known only if another names it, or its phone says that its disk has damaged it, or a
//     later one of its phone has come and that phone is not a former site's. It is then listed, but no server waits for it. It
//     becomes a gap once its phone is written off. One that could be in an absent page is counted as part of that page, unless
//     an earlier server found it unstamped, or its phone made it after reporting to a server that lacked the page. The chart
//     that names it is marked. If none does, every chart is, but for those that are begun later once it is written off. No dose
//     that it could be is plainly due, unless another record names it. The roster lists up to 16,384 of them, each within 20 s
//     of being known. In a rebuild, any other counts only once no page that could have it is still to come.
package history

import (
	"slices"
	"time"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

// A History is for the server's thread alone. Its sets of positions are replaced and never changed in place, so a job
// may keep one.
type History struct {
	Roster *roster.Roster
	Runs   *runstore.Store
	Ledger *ledger.Ledger

	Extent event.Spans // every position that is known to have been stamped
	Void   event.Spans // the positions that revocations keep out of the history
	Only   event.Spans // if set, as in a rehearsal, the extent takes in no other positions

	// IsConnected reports whether a phone has a session.
	IsConnected func(event.PhoneID) bool

	shown   event.Spans               // the positions that Extend has been given, and this server's own
	claimed event.Spans               // those that ExtendOnClaim has been given
	hearsay map[trust.Key]event.Spans // those that each server has signed for in other servers' terms

	keptOut keptOut
	stamps  map[event.Position]stamp // see stampAt

	lostWrites map[event.PhoneID]lostWrite

	inHand    event.Spans  // void positions whose events this server has
	newInHand []event.Span // more of those, which come one at a time

	holesSoFar KnownUnsent // see KnownUnsentSoFar
	holesDueAt time.Duration

	writtenOffMissing Memo[int]
	lines             Memo[map[event.PhoneID]roster.Member]
	writtenOffSum     Memo[event.Hash]
}

// Open starts a ledger on the stored runs that no revocation excludes, and takes the extent from them.
func Open(members *roster.Roster, runs *runstore.Store, fileCache store.FileCache, options ledger.Options) *History {
	h := &History{Roster: members, Runs: runs, Void: members.Void(), hearsay: map[trust.Key]event.Spans{}}
	h.stamps, h.IsConnected = map[event.Position]stamp{}, func(event.PhoneID) bool { return false }
	h.lostWrites = map[event.PhoneID]lostWrite{}
	runs.Withhold(h.Excludes)
	h.Ledger = ledger.Open(runs, fileCache, options)
	h.Extend(runs.Holdings().Index)
	h.NoteRoster()
	return h
}

// NoteRoster has the extent take in what the roster says is archived, admitted, lost or vouched for. Once the phones that had any
// of that have gone, nothing else tells a server that it existed.
func (h *History) NoteRoster() {
	h.ExtendOnClaim(h.Roster.OnceArchived().Union(h.Roster.Admitted()).Union(h.recorded()))
}

// recorded is the positions that a sound server has found missing, or has vouched for, and all before them in their terms.
func (h *History) recorded() event.Spans {
	return h.Roster.WrittenOff().FromStart().Union(h.Roster.Reached().FromStart()).Union(h.Roster.Vouched().FromStart())
}

// LostEnds is the terms whose last known entries are not held, as far as they came, unless the roster says so already.
// It leaves out what rests only on a server's word for another's term. A picture that only awaits its blob is not lost:
// it may be on this disk alone, and the roster would then prove positions to exist that no phone can name.
func (h *History) LostEnds() event.Spans {
	return slices.DeleteFunc(slices.Clone(h.shown.Union(h.claimed).Intersect(h.Extent)), func(span event.Span) bool {
		recorded := len(h.Ledger.Unrecorded(event.Spans{span.Last().Span()})) == 0
		return span.Term == h.Term() || recorded && !h.Roster.WrittenOff().Has(span.Last()) || h.Roster.Reached().Covers(span)
	})
}

// Term is the term that the server is stamping in, or zero.
func (h *History) Term() event.Term { return h.Ledger.Term() }

// Filling is the page that the next stamp goes in. It is zero while no term is open.
func (h *History) Filling() event.Span {
	page, _ := h.Ledger.Filling()
	return page
}

// Extend notes that some positions of other terms exist, and so all the earlier ones in those terms.
// Those of a term whose opening has been lost cannot be checked, and so stay listed as missing.
func (h *History) Extend(claimed event.Spans) { h.shown = h.shown.Union(h.extend(claimed)) }

// ExtendOnClaim is Extend for positions that a client says exist, and has yet to show.
func (h *History) ExtendOnClaim(claimed event.Spans) { h.claimed = h.claimed.Union(h.extend(claimed)) }

// Signed is the positions that a seal or a signature shows to exist. It leaves out some servers' word on the terms of others.
func (h *History) Signed(doubted ...trust.Key) event.Spans {
	signed := h.shown
	for key, claimed := range h.hearsay {
		if !slices.Contains(doubted, key) {
			signed = signed.Union(claimed)
		}
	}
	return signed
}

// ExtendOnWordOf is Extend for positions that a term's server has signed for, with no entries to show.
// Those of other servers' terms leave the extent if it is revoked, unless something else bears them out.
func (h *History) ExtendOnWordOf(signer event.Term, claimed event.Spans) {
	key, _ := h.Roster.ServerOf(signer)
	for _, span := range claimed {
		if stamper, _ := h.Roster.ServerOf(span.Term); stamper == key {
			h.Extend(event.Spans{span})
		} else if !h.Roster.ServerRevoked(key) {
			h.hearsay[key] = h.hearsay[key].Union(h.extend(event.Spans{span}))
		}
	}
}

// extend returns the positions that it has taken in, whether or not they were new.
func (h *History) extend(claimed event.Spans) event.Spans {
	open := h.Term()
	claimed = slices.DeleteFunc(claimed.FromStart(), func(span event.Span) bool { return span.Term == open })
	if h.Only != nil {
		claimed = claimed.Intersect(h.Only)
	}
	claimed = claimed.Minus(h.Void)
	h.Extent = h.Extent.Union(claimed)
	return claimed
}

// dropHearsay takes out of the extent what rests on the word of revoked servers alone.
func (h *History) dropHearsay() {
	var doubted event.Spans
	for key, claimed := range h.hearsay {
		if h.Roster.ServerRevoked(key) {
			doubted = doubted.Union(claimed)
			delete(h.hearsay, key)
		}
	}
	if len(doubted) == 0 {
		return
	}
	for _, claimed := range h.hearsay {
		doubted = doubted.Minus(claimed)
	}
	h.Extent = h.Extent.Minus(doubted.Minus(h.shown).Minus(h.claimed))
}

// Committed notes positions that this server has stamped and stored.
func (h *History) Committed(stamped event.Spans) {
	h.Extent = h.Extent.Union(stamped)
	h.shown = h.shown.Union(stamped)
}

// ApplyRevocations makes the extent follow the roster's revocations, and reports whether the void positions have changed.
func (h *History) ApplyRevocations() (changed bool) {
	h.dropHearsay()
	void := h.Roster.Void()
	if slices.Equal(void, h.Void) {
		return false
	}
	h.Void = void
	h.Extent = h.Extent.Minus(void)
	return true
}

// Missing counts the positions that exist and are not held, and how many of them are written off.
func (h *History) Missing() (all, writtenOff int) {
	stamped := h.Stamped()
	return stamped.Len() - h.Ledger.CountHeld(stamped), h.writtenOffMissing.Get(h, func() int {
		off := h.Roster.WrittenOff().Intersect(stamped)
		return off.Len() - h.Ledger.CountHeld(off)
	})
}

// HeldEarlier is how many entries are held of other terms than the open one.
func (h *History) HeldEarlier() int {
	return h.Ledger.CountHeld(h.Extent) - h.Ledger.CountHeld(h.Extent.OfTerm(h.Term()))
}

// HasEvent reports whether an event is held, body and all.
func (h *History) HasEvent(id event.ID) bool { return h.Ledger.HasEvent(id) }

// Opened reports whether the roster has a term's opening, or continues it. Without that, no phone can check the term's entries.
func (h *History) Opened(term event.Term) bool {
	return h.Roster.HasTerm(term)
}

// Provable is an event's stamps, but for any in a term whose opening has been lost. No phone would take those.
func (h *History) Provable(id event.ID) []event.Position {
	return slices.DeleteFunc(h.Ledger.Stamps(id), func(at event.Position) bool { return !h.Opened(at.Term) })
}

// Genuine reports whether a run may go into the history.
func (h *History) Genuine(r run.Run) bool {
	span := r.Seal.Span()
	return !h.Void.Overlaps(span) && r.Verify(h.Roster) == nil && len(h.Roster.Disavowed(r.Seal.Signer(), span, r.Seal.ID())) == 0
}

// EverSealed reports whether one of the site's servers sealed a run, even if a revocation now excludes it.
func (h *History) EverSealed(r run.Run) bool {
	return r.Verify(roster.EverSealed{Roster: h.Roster}) == nil
}

// Excludes reports whether a revocation keeps a stored run out of the history.
func (h *History) Excludes(it runstore.Item) bool {
	return h.Roster.Excludes(it.Signer, it.Span, it.Seal)
}

package repair

import (
	"errors"
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/storage/store"
)

// LostSigners mends the stored runs whose seals nobody can verify. A run of one term may have been sealed during a later
// one, and the key that verifies the seal is in that later term's opening record. If damage has taken that record from
// the roster, phones refuse the run, so the server signs it again in its own term.
//
// A server stores only runs that it has verified or made, so such runs can only come from its own disk, at a start.
type LostSigners struct {
	history *history.History
	waiting []runstore.Item
}

// FindLostSigners lists the stored runs that were sealed during a later term which the roster lacks.
func FindLostSigners(h *history.History) *LostSigners {
	l := &LostSigners{history: h}
	for _, it := range slices.Concat(h.Runs.Items(), h.Runs.Suspended()) {
		if it.Signer != it.Span.Term && !h.Opened(it.Signer) {
			l.waiting = append(l.waiting, it)
		}
	}
	return l
}

// SignAgain replaces those runs in the store, and returns the new ones. It skips a run whose signer a phone's roster has
// supplied meanwhile. A run that the disk fails to read is tried again at the next call.
func (l *LostSigners) SignAgain(signer run.Signer) (signed []run.Run) {
	h := l.history
	l.waiting = slices.DeleteFunc(l.waiting, func(it runstore.Item) (done bool) {
		if h.Opened(it.Signer) {
			return true
		}
		if signer.Term <= it.Span.Term || slices.Contains(h.Runs.Suspended(), it) {
			return false
		}
		r, err := h.Runs.Read(it)
		if err != nil {
			return !errors.Is(err, store.ErrUnreadable) // a damaged run is left to the scrub
		}
		r = signer.SignAgain(r)
		h.Runs.Shrink(it, r)
		h.Ledger.Absorb(runstore.ItemOf(r)) // the ledger may not have decoded the old item yet
		signed = append(signed, r)
		return true
	})
	return signed
}

package review

import (
	"slices"

	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// mostVouched is about how many spans and seals one record of the roster names.
const mostVouched = 4096

// A Voucher says what the history has where a revoked server's key could seal something else, and holds the history
// against what other servers have said.
type Voucher struct {
	history *history.History
	matched map[event.Hash]bool // the fingerprints that the history has been seen to have
}

// NewVoucher has compared nothing yet.
func NewVoucher(h *history.History) *Voucher {
	return &Voucher{history: h, matched: map[event.Hash]bool{}}
}

// Vouchings is for the positions that have none yet. It waits for their pages, whose seals are those that phones will keep.
func (v *Voucher) Vouchings() (all []roster.Vouching) {
	h := v.history
	own := h.Runs.Holdings()
	open := h.Ledger.Held(h.Roster.Unvouched().Intersect(own.Paged.Union(h.Runs.Apart())))
	size := 0
	for _, page := range open.Pages() {
		if size >= mostVouched || len(h.Loose(page)) > 0 || h.Ledger.Absorbing(page) {
			continue
		}
		vouching := roster.Vouching{Positions: open.Within(page)}
		var err error
		if vouching.Fingerprint, err = h.Ledger.View().FingerprintOf(vouching.Positions); err != nil {
			continue
		}
		for _, it := range h.Runs.InPage(page) {
			vouching.Seals = append(vouching.Seals, roster.NameOf(it.Span, it.Seal))
		}
		size += len(vouching.Positions) + len(vouching.Seals)
		all = append(all, vouching)
	}
	return all
}

// Forgery finds a position in a page that is here, and is not what was vouched for. It does not find one page twice.
func (v *Voucher) Forgery() (_ event.Position, found bool) {
	h := v.history
	for _, vouching := range h.Roster.Vouchings() {
		first := vouching.Positions[0].First()
		if v.matched[vouching.Fingerprint] || h.Roster.Forged(first.Page()) || h.Ledger.Absorbing(first.Page()) ||
			!slices.Equal(h.Ledger.Held(vouching.Positions), vouching.Positions) {
			continue
		}
		fingerprint, err := h.Ledger.View().FingerprintOf(vouching.Positions)
		if err == nil && fingerprint != vouching.Fingerprint {
			return first, true
		}
		v.matched[vouching.Fingerprint] = err == nil
	}
	return event.Position{}, false
}

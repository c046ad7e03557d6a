package review

import (
	"fmt"
	"slices"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// Exceptions says what the history has that a revoked server's key may have forged, and that nothing can show to be true.
// An honest phone's entries look just the same, and may be the only record of a dose, so they are not kept out.
func (v *Voucher) Exceptions() (except []string) {
	h := v.history
	if !h.Roster.AnyServerRevoked() {
		return nil
	}
	if n := h.Ledger.CountHeld(h.Roster.AllowedUnseen()); n > 0 {
		except = append(except, fmt.Sprintf("%d entries that came only after a server was revoked, and that its key could have sealed since", n))
	}
	n := 0
	for _, vouching := range h.Roster.Vouchings() {
		n += v.unchecked(vouching)
	}
	if n > 0 {
		except = append(except, fmt.Sprintf("%d entries that a revoked server's key could have sealed, and that cannot be checked until the rest of their page comes", n))
	}
	return except
}

// unchecked counts the entries of an incomplete page that are under other seals than were vouched for. Any such seal
// counts, since a sound server seals again what it has taken in.
func (v *Voucher) unchecked(vouching roster.Vouching) int {
	h := v.history
	if v.matched[vouching.Fingerprint] || h.Ledger.CountHeld(vouching.Positions) == vouching.Positions.Len() {
		return 0
	}
	var others []event.Span
	for _, it := range h.Runs.InPage(vouching.Positions[0].Page()) {
		if !slices.Contains(vouching.Seals, roster.NameOf(it.Span, it.Seal)) {
			others = append(others, it.Span)
		}
	}
	return h.Ledger.CountHeld(event.SpansOf(others...).Intersect(vouching.Positions))
}

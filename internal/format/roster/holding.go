package roster

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Most terms follow their forerunner with nothing lost: a page has closed, or the server has paused or restarted. So each
// opening says which entries its server held. A chart can then tell a record that the server could have shown, from one
// that was away when a colleague acted.

// mostHeldSpans bounds an opening. What it leaves out, the oldest first, later openings add.
const mostHeldSpans = 64

// A Holding is the entries that a server held, with their bodies, when it opened a term. It may claim too little, never
// too much. Releases up to 0.8.0 gave none.
type Holding struct {
	_ struct{} `cbor:",toarray"`
	// Extends is a lower term whose holding it had in full, or zero.
	Extends event.Term
	More    event.Spans
}

// Holdings gives the holding of a term, which is zero if that is not known.
type Holdings func(event.Term) Holding

// Had reports whether the server of a term is known to have held an entry when it opened that.
func (of Holdings) Had(term event.Term, at event.Position) bool {
	for of != nil && term > at.Term {
		holding := of(term)
		if holding.More.Has(at) {
			return true
		}
		term = holding.Extends
	}
	return false
}

// holdings is what a roster has of those.
type holdings struct {
	byTerm map[event.Term]Holding
	shared bool // a reader has that map, so it must not change
}

func (h *holdings) note(term event.Term, holding *Holding) {
	if holding == nil || holding.Extends >= term {
		return
	}
	if h.shared || h.byTerm == nil {
		copied := make(map[event.Term]Holding, len(h.byTerm)+1)
		maps.Copy(copied, h.byTerm)
		*h = holdings{byTerm: copied}
	}
	h.byTerm[term] = *holding
}

// Holdings are those of the terms that the roster has now. They never change, and are safe on any goroutine.
func (r *Roster) Holdings() Holdings {
	r.holdings.shared = true
	byTerm := r.holdings.byTerm
	return func(term event.Term) Holding { return byTerm[term] }
}

// NextHolding is what the next opening says, if its server holds some entries. It is nil if there are none.
func (r *Roster) NextHolding(held event.Spans) *Holding {
	if len(held) == 0 {
		return nil
	}
	var spans []event.Span
	for term := r.Highest(); term != 0; term = r.holdings.byTerm[term].Extends {
		spans = append(spans, r.holdings.byTerm[term].More...)
	}
	holding := Holding{More: held}
	if stated := event.SpansOf(spans...); len(stated) > 0 && len(stated.Minus(held)) == 0 {
		holding = Holding{Extends: r.Highest(), More: held.Minus(stated)}
	}
	holding.More = slices.Clone(holding.More[max(0, len(holding.More)-mostHeldSpans):])
	return &holding
}

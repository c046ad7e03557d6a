package charts

import "lifeboat/internal/model/event"

// Gates is whether enough phones have been heard to give charts early, and to give those that are complete.
type Gates struct{ Early, Complete Gate }

// A Gate stays open for the rest of a term. Phones in pockets go on turning up with outboxes all through a long rebuild,
// and each would otherwise take every chart away again. Until its outbox is in, such a phone is listed as unheard.
type Gate struct{ openIn event.Term }

// Passes reports whether the gate is open in a term. While it is shut, it asks whether to open.
func (g *Gate) Passes(term event.Term, opens func() bool) bool {
	if term != 0 && g.openIn != term && opens() {
		g.openIn = term
	}
	return term != 0 && g.openIn == term
}

// AnyOpen opens neither.
func (g *Gates) AnyOpen(term event.Term) bool {
	return term != 0 && (g.Early.openIn == term || g.Complete.openIn == term)
}

package ledger

import "lifeboat/internal/model/event"

// A wrapper has a position and is kept like any entry, but it is no event of the history that readers see.

// Wrappers is the positions of those that are known, to be read and not kept.
func (l *Ledger) Wrappers() event.Spans {
	positions, _ := l.WrittenBy(event.WrapperTag)
	return positions
}

// Wrappers is the ledger's.
func (v *View) Wrappers() event.Spans { return v.wrappers }

// countWrappers counts those whose bodies are held, but for second stamps.
func (v *View) countWrappers() (n int) {
	for piece := range v.wrappers.ByPage() {
		if s := v.decodedPageAt(piece.Page()); s != nil {
			n += s.held.Within(piece).Len()
		}
	}
	for at := range v.order.Seconds {
		if v.wrappers.Has(at) && v.decodedPageAt(at.Page()).held.Has(at) {
			n--
		}
	}
	return n
}

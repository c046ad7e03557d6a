package chartcache

import "lifeboat/internal/model/event"

// Late is what the cache must still read of the positions by which some earlier terms have grown since its list was made.
// A late phone or an import can add those, so the list's last position does not speak for them. It is given how far a server
// has held each term.
func (c *Cache) Late(settled event.Spans) (late event.Spans) {
	if c.asOf == 0 || c.list.Early() {
		return nil
	}
	listed := c.listedThrough().Term
	for _, span := range settled {
		if span.Term < listed {
			late = late.Union(event.Spans{span}.Minus(c.list.Header.Held.OfTerm(span.Term).FromStart()))
		}
	}
	return late.Minus(c.read.Held.Whole)
}

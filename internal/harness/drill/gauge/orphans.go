package gauge

import "lifeboat/internal/format/stretch"

// orphansOf names the writes that some phones carry, and that no awake author will send itself.
func orphansOf(phones []Phone) stretch.Ranges {
	var carried, coming stretch.Ranges
	for _, p := range phones {
		carried = carried.Union(p.Held.Carried)
		if p.Awake {
			for _, id := range p.Held.Outbox {
				coming.Add(id)
			}
		}
	}
	return carried.Minus(coming)
}

// Undelivered names the carried writes of absent authors that the server had not stamped at its last reading.
func (g *Gauge) Undelivered() stretch.Ranges {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.orphans.Minus(g.last.Delivered)
}

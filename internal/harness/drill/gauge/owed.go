package gauge

// Owed reports whether the server lacks anything that all the phones could recover, whether or not they have come.
func (g *Gauge) Owed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.owed > 0
}

package ledger

import "slices"

// Spill frees memory: it has finished pages written to the file cache, apart from the newest so many entries.
// It leaves those that the disk has refused.
func (l *Ledger) Spill(keep int) {
	filling, _ := l.Filling()
	for _, s := range slices.Backward(l.inOrder()) {
		keep -= len(s.entries)
		if keep < 0 && s.base == nil && !s.refused && s.page != filling && !l.Absorbing(s.page) {
			l.schedule(s.page)
		}
	}
}

package ledger

import "slices"

// mostUnfiled is how many bytes of finished pages stay in memory, while they wait to be made into pages. A page that has
// only large bodies is never made into one.
const mostUnfiled = 32 << 20

// Overfull reports whether stamping has run far ahead of the spilling of its pages.
func (l *Ledger) Overfull() bool { return l.unfiled > 4*mostUnfiled }

// Spill frees memory: it has finished pages written to the file cache, apart from the newest so many entries, and the
// newest mostUnfiled bytes. It leaves those that the disk has refused.
func (l *Ledger) Spill(keep int) {
	filling, _ := l.Filling()
	room := mostUnfiled
	for _, s := range slices.Backward(l.sorted) {
		if mostUnfiled-room >= l.unfiled { // the older pages are all filed
			return
		}
		keep -= len(s.entries)
		room -= s.stampedBytes
		if (keep < 0 || room < 0) && s.base == nil && !s.refused && s.page != filling && !l.Absorbing(s.page) {
			l.schedule(s.page)
		}
	}
}

package charts

import (
	"lifeboat/internal/core/server/known/ledger"
)

// A SharedVersion changes with whatever can alter a chart that has had no new entry.
type SharedVersion uint64

// SharedVersionOf joins the three such things: the server's reloads, the revisions of the order, and whether entries are
// being held back.
func SharedVersionOf(l *ledger.Ledger, reloads int, holdingBack bool) SharedVersion {
	version := uint64(reloads)<<48 + l.Order().Revision
	if holdingBack {
		version += 1 << 47
	}
	return SharedVersion(version)
}

package charts

import (
	"iter"

	"lifeboat/internal/core/ledger"
	"lifeboat/internal/model/event"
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

// Versions says where every chart has got to.
type Versions struct {
	charts ledger.Versions
	shared SharedVersion
}

// VersionsOf is cheap to take.
func VersionsOf(l *ledger.Ledger, shared SharedVersion) Versions {
	return Versions{charts: l.Versions(), shared: shared}
}

// Since gives the entities whose entries, or the order of them, may have changed since an earlier moment.
// If all is set, that is every entity, and any that it leaves out has no chart now.
func (v Versions) Since(earlier Versions) (changed iter.Seq[event.Entity], all bool) {
	if v.shared != earlier.shared {
		return v.charts.Since(ledger.Versions{}), true
	}
	return v.charts.Since(earlier.charts), false
}

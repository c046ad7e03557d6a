package clinic

import (
	"slices"

	"lifeboat/internal/event"
)

// A witness says what each author of a chart had seen.
type witness struct {
	merges history
}

func (p person) witness() witness { return witness{merges: p.of(KindMerge)} }

// saw reports whether the author of later held earlier, which comes before it in history.
func (w witness) saw(later, earlier *Record) bool {
	held := later.held(earlier)
	if !held || later.ID.Phone == earlier.ID.Phone || shareEntity(later, earlier) {
		return held
	}
	// An event only says what was held of its own entities. Whoever held a merge opened both charts as one.
	var links Links
	for _, merge := range w.merges {
		if merge.before(later) && later.held(merge) {
			links.Add(merge)
		}
	}
	return links.Survivor(later.Key(PatientType)) == links.Survivor(earlier.Key(PatientType))
}

// held goes by position alone. What the author did not name is taken as unseen, however old it is.
func (r *Record) held(earlier *Record) bool {
	// One author's earlier boots are in no Seen set. Outside systems are all one author, whose writes to two servers
	// at once have no order.
	sameAuthor := r.ID.Phone == earlier.ID.Phone && !overlap(earlier, r)
	return sameAuthor || r.entry.Saw(earlier.entry)
}

func shareEntity(a, b *Record) bool {
	return slices.ContainsFunc(a.Entities, func(e event.Entity) bool { return slices.Contains(b.Entities, e) })
}

// differ reports whether the records do not all have the same value.
func (h history) differ(value func(*Record) string) bool {
	return slices.ContainsFunc(h, func(r *Record) bool { return value(r) != value(h[0]) })
}

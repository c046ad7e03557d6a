package clinic

import (
	"slices"

	"lifeboat/internal/event"
)

// A witness says what each author of a chart had seen.
type witness struct {
	merges history
}

// saw reports whether the author of later held earlier, which comes before it in history.
func (w witness) saw(later, earlier *Record) bool {
	if later.ID.Phone == earlier.ID.Phone {
		return true
	}
	if shareEntity(later, earlier) {
		return later.entry.Saw(earlier.entry)
	}
	// An event only says what was held of its own entities. Whoever held a merge opened both charts as one.
	return slices.ContainsFunc(w.merges, func(merge *Record) bool {
		return earlier.before(merge) && merge.before(later) && shareEntity(later, merge) && w.saw(later, merge)
	})
}

func shareEntity(a, b *Record) bool {
	return slices.ContainsFunc(a.Entities, func(e event.Entity) bool { return slices.Contains(b.Entities, e) })
}

// current gives the records that no later one was written in knowledge of: at most one from each phone.
func (w witness) current(h history) history {
	var kept history
	for _, r := range h {
		kept = append(slices.DeleteFunc(kept, func(old *Record) bool { return w.saw(r, old) }), r)
	}
	return kept
}

// differ reports whether the records do not all have the same value.
func (h history) differ(value func(*Record) string) bool {
	return slices.ContainsFunc(h, func(r *Record) bool { return value(r) != value(h[0]) })
}

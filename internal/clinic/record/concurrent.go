package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Knowledge says what each author of a chart had seen.
type Knowledge struct {
	Merges History
	opened map[*Record]*Links // the merges that some records' authors held, since each is weighed against many
	joined map[string]*Record // the first merge of each band, if there are very many

	movers   map[event.ID]*Record // the split that moved each record
	unmerged History
	// BlindArrivals takes it that whoever registers an arrival was shown no chart.
	BlindArrivals bool
}

// Saw reports whether the author of later held earlier, which comes before it in history.
func (k Knowledge) Saw(later, earlier *Record) bool {
	held := later.Held(earlier) && (!k.BlindArrivals || !later.Admits())
	if !held || len(k.Merges)+len(k.movers) == 0 || shareEntity(later, earlier) {
		return held
	}
	// An event only says what was held of its own entities. Whoever held a merge opened both charts as one.
	return !k.broughtTogether(later, earlier) && (len(k.Merges) == 0 || k.OpenedWith(later, earlier.Band()))
}

// broughtTogether reports whether two records were on different charts when the later was written, until a split moved one.
func (k Knowledge) broughtTogether(later, earlier *Record) bool {
	mover := k.movers[earlier.ID]
	switch own := k.movers[later.ID]; {
	case own == mover, own == nil && later.GoesBy(mover):
		return false
	case KeyOf(later.WrittenKey(PatientType)) == KeyOf(earlier.WrittenKey(PatientType)):
		return false
	}
	return !slices.ContainsFunc(k.unmerged, later.GoesBy)
}

// WroteAfter is saw, for two records in either order.
func (k Knowledge) WroteAfter(r, other *Record) bool {
	if r.Before(other) {
		return k.SawAhead(r, other)
	}
	return r != other && k.follows(r, other)
}

// IsAbout reports whether a record's author took a wristband for that record's patient's.
func (k Knowledge) IsAbout(r *Record, band string) bool {
	missed := func(merge *Record) bool { return !r.SentFromOutsideAfter(merge) }
	if r.Band() == band || !slices.ContainsFunc(Tail(k.Merges, LeastReach), missed) {
		return true
	}
	return k.OpenedWith(r, band)
}

// OpenedWith reports whether a record's author held merges that join its band to another. Among very many, it is
// enough to have held the one that brought each in.
func (k Knowledge) OpenedWith(r *Record, band string) bool {
	if k.joined != nil {
		knew := func(band string) bool { return k.joined[band] != nil && r.GoesBy(k.joined[band]) }
		return r.Band() == band || knew(r.Band()) && knew(band)
	}
	links := k.linksOf(r)
	return links.Survivor(r.Band()) == links.Survivor(band)
}

func (k Knowledge) linksOf(r *Record) *Links {
	const mostLinks = 1 << 18 // in all, which is some megabytes
	if k.opened[r] == nil {
		if len(k.opened)*len(k.Merges) > mostLinks {
			clear(k.opened)
		}
		k.opened[r] = &Links{}
		for _, merge := range k.Merges {
			if r.GoesBy(merge) {
				k.opened[r].Add(merge)
			}
		}
	}
	return k.opened[r]
}

// Held goes by edges and positions alone. What the author did not name is taken as unseen, however old it is.
func (r *Record) Held(earlier *Record) bool {
	if held, applies := r.heldElsewhere(earlier); applies {
		return held
	}
	switch {
	case r.ID.Phone != earlier.ID.Phone:
	case r.ByOutsider(): // outside systems are all one author
		return r.followsOutsider(earlier) || r.Entry.Saw(earlier.Entry)
	case r.copied && r.ID.Boot != earlier.ID.Boot:
		if link := r.Entry.After; link.Boot == earlier.ID.Boot && link.Counter >= earlier.ID.Counter {
			return true
		}
	case r.bootsInDoubt(earlier):
	case !overlap(earlier, r): // a phone's earlier boots are in no Seen set
		return true
	}
	return r.Entry.Saw(earlier.Entry)
}

func shareEntity(a, b *Record) bool {
	return slices.ContainsFunc(a.Entities, func(e event.Entity) bool { return slices.Contains(b.Entities, e) })
}

// Differ reports whether the records do not all have the same value.
func (h History) Differ(value func(*Record) string) bool {
	return slices.ContainsFunc(h, func(r *Record) bool { return value(r) != value(h[0]) })
}

// Unmerged gives the last of the merges that have been undone.
func (h History) Unmerged() (merges History) {
	for _, r := range h {
		if r.Kind == KindMerge && r.Struck && !r.Missing {
			merges = append(merges, r)
		}
	}
	return Tail(merges, MostTies)
}

// MostTies is how many splits and undone merges of one family are looked into. More make its charts too large.
const MostTies = 64

// Knew reports whether a record was written by someone who held another.
func (r *Record) Knew(other *Record) bool { return r.Names(other) || other.Before(r) && r.Held(other) }

// GoesBy reports whether a record's author took a merge into account.
func (r *Record) GoesBy(merge *Record) bool { return r.Knew(merge) || r.SentFromOutsideAfter(merge) }

// SentFromOutsideAfter reports whether an outside system wrote the record when a server already had another. The system is
// then taken to know of that one. It cannot know of one that was written earlier, but was still waiting on a phone.
func (r *Record) SentFromOutsideAfter(other *Record) bool {
	return r.ByOutsider() && other.Before(r) && other.ListedBefore(r)
}

// ByOutsider reports whether an outside system wrote the record. Those are shown no chart, and choose a key for themselves.
func (r *Record) ByOutsider() bool { return r.ID.Phone == 0 }

// Unaware reports whether neither record's author had seen the other.
func (k Knowledge) Unaware(a, b *Record) bool { return !k.WroteAfter(a, b) && !k.WroteAfter(b, a) }

// NewKnowledge takes in the merges and splits of a patient's chart. For any other chart the zero value serves.
func NewKnowledge(h History) Knowledge {
	k := Knowledge{Merges: h.Of(KindMerge), opened: map[*Record]*Links{}}
	k.movers = ByLastSplit(h, func(split *Record, _ string) *Record { return split })
	k.unmerged = h.Unmerged()
	if len(k.Merges) > LeastReach {
		k.joined = map[string]*Record{}
		for _, merge := range slices.Backward(k.Merges) {
			from, into := merge.Merged()
			k.joined[KeyOf(from)] = merge
			k.joined[KeyOf(into)] = merge
		}
	}
	return k
}

package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// knowledge says what each author of a chart had seen.
type knowledge struct {
	merges history
	opened map[*Record]*Links // the merges that some records' authors held, since each is weighed against many
	joined map[string]*Record // the first merge of each band, if there are very many

	movers   map[event.ID]*Record // the split that moved each record
	unmerged history
	// blindArrivals takes it that whoever registers an arrival was shown no chart.
	blindArrivals bool
	// narrowDischarges takes it that a discharge outdates nothing on a wristband that its author did not know of.
	narrowDischarges bool
}

func (p person) knowledge() knowledge {
	k := knowledge{merges: p.of(KindMerge), opened: map[*Record]*Links{}}
	k.movers = byLastSplit(p.history, func(split *Record, _ string) *Record { return split })
	k.unmerged = p.unmerged()
	if len(k.merges) > leastReach {
		k.joined = map[string]*Record{}
		for _, merge := range slices.Backward(k.merges) {
			from, into := merge.Merged()
			k.joined[KeyOf(from)] = merge
			k.joined[KeyOf(into)] = merge
		}
	}
	return k
}

// saw reports whether the author of later held earlier, which comes before it in history.
func (k knowledge) saw(later, earlier *Record) bool {
	held := later.held(earlier) && (!k.blindArrivals || !later.admits())
	if !held || len(k.merges)+len(k.movers) == 0 || shareEntity(later, earlier) {
		return held
	}
	// An event only says what was held of its own entities. Whoever held a merge opened both charts as one.
	return !k.broughtTogether(later, earlier) && (len(k.merges) == 0 || k.openedWith(later, earlier.band()))
}

// broughtTogether reports whether two records were on different charts when the later was written, until a split moved one.
func (k knowledge) broughtTogether(later, earlier *Record) bool {
	mover := k.movers[earlier.ID]
	switch own := k.movers[later.ID]; {
	case own == mover, own == nil && later.goesBy(mover):
		return false
	case KeyOf(later.writtenKey(PatientType)) == KeyOf(earlier.writtenKey(PatientType)):
		return false
	}
	return !slices.ContainsFunc(k.unmerged, later.goesBy)
}

// wroteAfter is saw, for two records in either order.
func (k knowledge) wroteAfter(r, other *Record) bool {
	if r.before(other) {
		return k.sawAhead(r, other)
	}
	return r != other && k.follows(r, other)
}

// isAbout reports whether a record's author took a wristband for that record's patient's.
func (k knowledge) isAbout(r *Record, band string) bool {
	if r.band() == band || len(k.merges) == 0 || r.byOutsider() && k.merges.last().before(r) {
		return true
	}
	return k.openedWith(r, band)
}

// openedWith reports whether a record's author held merges that join its band to another. Among very many, it is
// enough to have held the one that brought each in.
func (k knowledge) openedWith(r *Record, band string) bool {
	if k.joined != nil {
		knew := func(band string) bool { return k.joined[band] != nil && r.goesBy(k.joined[band]) }
		return r.band() == band || knew(r.band()) && knew(band)
	}
	links := k.linksOf(r)
	return links.Survivor(r.band()) == links.Survivor(band)
}

func (k knowledge) linksOf(r *Record) *Links {
	const mostLinks = 1 << 18 // in all, which is some megabytes
	if k.opened[r] == nil {
		if len(k.opened)*len(k.merges) > mostLinks {
			clear(k.opened)
		}
		k.opened[r] = &Links{}
		for _, merge := range k.merges {
			if r.goesBy(merge) {
				k.opened[r].Add(merge)
			}
		}
	}
	return k.opened[r]
}

// held goes by position alone. What the author did not name is taken as unseen, however old it is.
func (r *Record) held(earlier *Record) bool {
	switch {
	case r.ID.Phone != earlier.ID.Phone:
	case r.byOutsider(): // outside systems are all one author
		return r.followsOutsider(earlier) || r.entry.Saw(earlier.entry)
	case r.copied && r.ID.Boot != earlier.ID.Boot:
		if link := r.entry.After; link.Boot == earlier.ID.Boot && link.Counter >= earlier.ID.Counter {
			return true
		}
	case !overlap(earlier, r): // a phone's earlier boots are in no Seen set
		return true
	}
	return r.entry.Saw(earlier.entry)
}

func shareEntity(a, b *Record) bool {
	return slices.ContainsFunc(a.Entities, func(e event.Entity) bool { return slices.Contains(b.Entities, e) })
}

// differ reports whether the records do not all have the same value.
func (h history) differ(value func(*Record) string) bool {
	return slices.ContainsFunc(h, func(r *Record) bool { return value(r) != value(h[0]) })
}

package stretch

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// A Range is the ids of consecutive writes of one boot. It includes both ends.
type Range struct {
	_        struct{} `cbor:",toarray"`
	Phone    event.PhoneID
	Boot     uint64
	From, To uint32
}

// Only is the range of one id.
func Only(id event.ID) Range {
	return Range{Phone: id.Phone, Boot: id.Boot, From: id.Counter, To: id.Counter}
}

// Valid reports whether a phone could have written the range.
func (r Range) Valid() bool {
	return r.Phone != 0 && r.Boot>>event.BootBits == 0 && r.From >= 1 && r.From <= r.To && r.To < math.MaxInt32
}

// Len is how many ids the range has.
func (r Range) Len() int { return int(r.To-r.From) + 1 }

// At is the id that a counter has in the range's boot.
func (r Range) At(counter uint32) event.ID {
	return event.ID{Phone: r.Phone, Boot: r.Boot, Counter: counter}
}

// Precedes reports whether another range starts with the very next id.
func (r Range) Precedes(next Range) bool { return r.At(r.To+1) == next.first() }

// Has reports whether the range has an id.
func (r Range) Has(id event.ID) bool {
	return id.Counter >= r.From && id.Counter <= r.To && id == r.At(id.Counter)
}

func (r Range) first() event.ID { return r.At(r.From) }
func (r Range) last() event.ID  { return r.At(r.To) }

// Ranges is a set of ids: valid ranges in order, no two of which touch. Only Add and Remove change a set.
type Ranges []Range

// RangesOf makes a set from valid ranges in any order.
func RangesOf(ranges ...Range) (set Ranges) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int { return a.first().Compare(b.first()) }) {
		if n := len(set) - 1; n >= 0 && r.first().Compare(set[n].At(set[n].To+1)) <= 0 {
			set[n].To = max(set[n].To, r.To)
		} else {
			set = append(set, r)
		}
	}
	return set
}

// Valid reports whether ranges that came from outside are a set.
func (a Ranges) Valid() bool {
	for i, r := range a {
		if !r.Valid() || i > 0 && r.first().Compare(a[i-1].At(a[i-1].To+1)) <= 0 {
			return false
		}
	}
	return true
}

// Add puts one id in the set, in place.
func (a *Ranges) Add(id event.ID) {
	from, to := a.bounds(Range{Phone: id.Phone, Boot: id.Boot, From: id.Counter - 1, To: id.Counter + 1})
	r := Only(id)
	if from < to {
		r.From, r.To = min(r.From, (*a)[from].From), max(r.To, (*a)[to-1].To)
	}
	*a = slices.Replace(*a, from, to, r)
}

// Remove takes one id out of the set, in place.
func (a *Ranges) Remove(id event.ID) {
	from, to := a.bounds(Only(id))
	*a = slices.Replace(*a, from, to, (*a)[from:to].Minus(Ranges{Only(id)})...)
}

// Union is the ids in either set.
func (a Ranges) Union(b Ranges) Ranges {
	return RangesOf(slices.Concat(a, b)...)
}

// Minus is the ids of a that b lacks.
func (a Ranges) Minus(b Ranges) (left Ranges) {
	for _, r := range a {
		for _, cut := range b.meeting(r) {
			if cut.From > r.From {
				before := r
				before.To = cut.From - 1
				left = append(left, before)
			}
			r.From = cut.To + 1
		}
		if r.From <= r.To {
			left = append(left, r)
		}
	}
	return left
}

// Intersect is the ids in both sets.
func (a Ranges) Intersect(b Ranges) (both Ranges) {
	for _, r := range a {
		for _, other := range b.meeting(r) {
			other.From, other.To = max(other.From, r.From), min(other.To, r.To)
			both = append(both, other)
		}
	}
	return both
}

// meeting is those of the set's ranges that share an id with r.
func (a Ranges) meeting(r Range) Ranges {
	from, to := a.bounds(r)
	return a[from:to]
}

// bounds is where those are in the set, or where they would be.
func (a Ranges) bounds(r Range) (from, to int) {
	from, _ = slices.BinarySearchFunc(a, r.first(), func(one Range, id event.ID) int { return one.last().Compare(id) })
	to = from
	for to < len(a) && a[to].first().Compare(r.last()) <= 0 {
		to++
	}
	return from, to
}

// Overlaps reports whether the set has any id of a range.
func (a Ranges) Overlaps(r Range) bool { return len(a.meeting(r)) > 0 }

// Covers reports whether the set has every id of a range.
func (a Ranges) Covers(r Range) bool {
	met := a.meeting(r)
	return len(met) == 1 && met[0].From <= r.From && met[0].To >= r.To
}

// Has reports whether the set has an id.
func (a Ranges) Has(id event.ID) bool { return a.Overlaps(Only(id)) }

// Of is the part of the set that one phone wrote.
func (a Ranges) Of(phone event.PhoneID) Ranges {
	from, _ := slices.BinarySearchFunc(a, phone, func(r Range, phone event.PhoneID) int { return cmp.Compare(r.Phone, phone) })
	to := from
	for to < len(a) && a[to].Phone == phone {
		to++
	}
	return a[from:to:to]
}

// Len is how many ids the set has.
func (a Ranges) Len() (n int) {
	for _, r := range a {
		n += r.Len()
	}
	return n
}

// All yields every id, in order.
func (a Ranges) All() iter.Seq[event.ID] {
	return func(yield func(event.ID) bool) {
		for _, r := range a {
			for counter := r.From; counter <= r.To; counter++ {
				if !yield(r.At(counter)) {
					return
				}
			}
		}
	}
}

// InAtLeast is the ids that are in at least n of some sets. n must be positive.
func InAtLeast(n int, sets []Ranges) Ranges {
	layers := make([]Ranges, n) // layers[i] is the ids that are in more than i of the sets so far
	for _, set := range sets {
		for i := n - 1; i > 0; i-- {
			layers[i] = layers[i].Union(layers[i-1].Intersect(set))
		}
		layers[0] = layers[0].Union(set)
	}
	return layers[n-1]
}

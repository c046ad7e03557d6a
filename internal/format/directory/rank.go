package directory

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// rank orders the parts of one sort for a phone that has no room for them all: it keeps the lowest. Each phone has
// its own order, so that a few of them have every part between them.
func rank(phone event.PhoneID, kind Kind, span event.Span) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(span.Term) + uint64(Bounds(span.First()).From) + uint64(kind.Section())) * golden
	x = (x ^ x>>32 ^ uint64(phone)) * golden
	return x ^ x>>29
}

// Fitting is those of some parts that a phone would keep in some room.
func Fitting(parts []Part, phone event.PhoneID, room int64) []Part {
	parts, _ = fitting(parts, phone, room)
	return parts
}

// fitting is the parts that a phone ranks first, as far as they fit in some room, and the bytes that they take.
func fitting(parts []Part, phone event.PhoneID, room int64) (_ []Part, bytes int64) {
	rankOf := func(p Part) uint64 { return rank(phone, p.Name.Kind, p.Name.Span[0]) }
	parts = slices.Clone(parts)
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(rankOf(a), rankOf(b)) })
	for i, p := range parts {
		if bytes+p.size() > room {
			return parts[:i], bytes
		}
		bytes += p.size()
	}
	return parts, bytes
}

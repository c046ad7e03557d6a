package record

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A server lists a phone's boots in order, by the links between them. This file orders two boots where a record of one has
// no stamp here. That need not be the later: an app can get a new record's stamp before an old one's.

// beforeOtherBoot reports whether a record was written before one of another boot of its phone, and whether that is sure.
// At most one of the two is stamped.
func (r *Record) beforeOtherBoot(other *Record) (before, sure bool) {
	switch {
	case other.knownToFollow(r):
		return true, true
	case r.knownToFollow(other):
		return false, true
	case r.boot != other.boot:
		return r.boot < other.boot, true
	}
	before = cmp.Or(cmp.Compare(r.Written(), other.Written()), r.ID.Compare(other.ID)) < 0
	first := other
	if before {
		first = r
	}
	if r.Position.Seq == 0 && other.Position.Seq == 0 || !first.clockMayBeBehind() {
		return before, true
	}
	return r.Position.Seq != 0, false
}

// knownToFollow needs no clock.
func (r *Record) knownToFollow(other *Record) bool {
	return r.Entry.After.OfBoot() == other.ID.OfBoot() || r.Names(other) || other.Position.Seq != 0 && r.Entry.Postdates(other.Entry)
}

func (r *Record) clockMayBeBehind() bool {
	return r.Entry.Fields.WrittenWhile(event.ClockSetBack) || r.Position.Seq == 0 && r.Entry.Fields.WrittenWhile(event.ClockUnchecked)
}

// acrossBoots reports whether two records are of different boots of one phone, and no server has put them in order.
func (r *Record) acrossBoots(other *Record) bool {
	unstamped := r.Position.Seq == 0 || other.Position.Seq == 0
	return unstamped && r.ID.Phone == other.ID.Phone && r.ID.Boot != other.ID.Boot && !r.ByOutsider() && r.Entry != nil && other.Entry != nil
}

// bootsInDoubt reports whether nothing here says which of two such records is the later.
func (r *Record) bootsInDoubt(other *Record) bool {
	if !r.acrossBoots(other) {
		return false
	}
	_, sure := r.beforeOtherBoot(other)
	return !sure
}

// awaitedBy gives, for each stamped record, its phone's unstamped ones that come just before it. It also gives all the rest.
func (h History) awaitedBy() (awaited map[*Record]History, rest History) {
	awaited = map[*Record]History{}
	next := map[event.PhoneID]*Record{}
	for _, r := range slices.Backward(h) {
		if r.Position.Seq != 0 {
			next[r.ID.Phone] = r
		} else if stamped := next[r.ID.Phone]; stamped != nil {
			awaited[stamped] = append(awaited[stamped], r)
			continue
		}
		rest = append(rest, r)
	}
	for _, earlier := range awaited {
		slices.Reverse(earlier)
	}
	slices.Reverse(rest)
	return awaited, rest
}

package unlock

import (
	"fmt"
	"hash/crc32"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// numberBits is the length of a phone's number.
const numberBits = 32

// A Group is every phone, enrolled or yet to be, whose number begins with the same Depth bits. At depth 0 that is all of them.
// So some groups together are all phones but a few, and a disk can be locked against those few with no word to the others.
type Group struct {
	Depth  int
	Secret Secret
}

// Barred is the phones whose secrets must not open a disk.
type Barred []event.PhoneID

// Checksum tells one list from another. It is zero for an empty one.
func (b Barred) Checksum() uint32 {
	if len(b) == 0 {
		return 0
	}
	return max(1, crc32.ChecksumIEEE(pack.Encode(b)))
}

// groupOf is the group that a phone is in at some depth.
func (d *Dealer) groupOf(phone event.PhoneID, depth int) Group {
	if depth == 0 {
		return Group{Secret: d.Secret}
	}
	use := fmt.Sprintf("group %d at depth %d", uint32(phone)>>(numberBits-depth), depth)
	return Group{Depth: depth, Secret: Secret(derive(d.seed[:], use, len(Secret{})))}
}

func (d *Dealer) secretsOf(phone event.PhoneID) (secrets Secrets) {
	for depth := range numberBits + 1 {
		secrets = append(secrets, d.groupOf(phone, depth).Secret)
	}
	return secrets
}

// Secrets is what a server or the kit opens a disk with. They are those of the number zero, which no phone has.
func (d *Dealer) Secrets() Secrets { return d.secretsOf(0) }

// AllBut is the fewest groups that have every number but those of the barred phones.
func (d *Dealer) AllBut(barred Barred) []Group {
	sorted := slices.Sorted(slices.Values(barred))
	return d.cover(0, 0, slices.DeleteFunc(sorted, func(phone event.PhoneID) bool { return phone == 0 }))
}

// cover is AllBut within the group whose lowest number is first. It is given the barred phones of that group, in order.
func (d *Dealer) cover(first event.PhoneID, depth int, barred Barred) []Group {
	switch {
	case len(barred) == 0:
		return []Group{d.groupOf(first, depth)}
	case depth == numberBits:
		return nil
	}
	middle := first | 1<<(numberBits-1-depth)
	lower, _ := slices.BinarySearch(barred, middle)
	return append(d.cover(first, depth+1, barred[:lower]), d.cover(middle, depth+1, barred[lower:])...)
}

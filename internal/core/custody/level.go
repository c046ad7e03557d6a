package custody

import "lifeboat/internal/format/share"

const (
	// leastSite is the fewest phones whose shares can be twice what decodes with one phone to spare.
	leastSite = twice/share.Half + 1
	// A site of fewer phones than this may have two on its night shift, so each gets half of what decodes.
	smallSite = 30
	// Shares over a quarter are cut back once a site has grown to this. Staff come and go, and each change of mind
	// would send every share again.
	grownSite = 36
	// aFifth is the most symbols of the other bodies at a larger site. A quarter falls two short of letting four
	// phones decode, so it would cost a quarter more airtime and need the same five.
	aFifth = (share.Enough + 4) / 5
	// turnover is the symbols beyond twice that a site plans for, since some of its staff are always leaving.
	turnover = twice / 10
)

// ladder is the numbers of symbols that a phone may be given of the other bodies. Each is the least that lets some
// number of phones decode. They are a fifth or so apart, since every step down writes every share again.
var ladder = []int{share.Half, 86, aFifth, 43, 33, 26, 20, 16, 13, 10, 8, 6, 5, 4, 3, 2, 1}

// A load is what shares of some pages take on a phone.
type load struct {
	perSymbol [len(share.Layers)]int64
	proofs    int64
}

func (l load) with(page *Page) load {
	for _, layer := range share.Layers {
		l.perSymbol[layer] += page.shareBytes(layer, 1) - proofBytes
		l.proofs += proofBytes
	}
	return l
}

func (l load) bytes(level counts) (bytes int64) {
	if level == (counts{}) {
		return 0
	}
	for layer, count := range level {
		bytes += int64(count) * l.perSymbol[layer]
	}
	return bytes + l.proofs
}

// A scale says how many symbols a phone of one site should have.
type scale struct {
	small  bool
	needed int // the rung at which the site's pages are thick, if every phone has it
}

// scaleOf takes the phones on the roster, and how many of them can be counted on.
func scaleOf(site Site, keepers int) scale {
	over := func(symbols, phones int) int { return (symbols + max(1, phones) - 1) / max(1, phones) }
	return scale{small: site.Phones < smallSite, needed: max(over(twice, keepers-1), over(twice+turnover, keepers))}
}

// level is the symbols of each layer that go with a rung. Essentials get twice as many, so that half the phones return them.
func (s scale) level(rung int) counts {
	if s.small {
		return counts{min(2*rung, share.Half), min(rung, share.Half)}
	}
	return counts{min(2*rung, share.Quarter), min(rung, aFifth)}
}

// fitting is the highest rung, from the given one down, at which a load fits some room.
func (s scale) fitting(l load, top int, room int64) int {
	for _, rung := range ladder {
		rung = min(rung, top)
		if l.bytes(s.level(rung)) <= room {
			return rung
		}
	}
	return 0
}

// target is the symbols that a phone should have of each page, and how much of its room is for them, given the plain
// copies that it is bound to keep. The readable window gives way only if the pages could not otherwise be thick.
func (s scale) target(l load, room, bound int64) (level counts, forShares int64) {
	most := min(usable(room), room-room/headroomPart-bound)
	beside := min(most, room-room/reservePart-room/WindowPart)
	if rung := s.fitting(l, share.Half, beside); rung >= s.needed {
		return s.level(rung), beside
	}
	return s.level(s.fitting(l, s.needed, most)), most
}

// usable is how much of a phone's room closed pages may fill, in either form.
func usable(room int64) int64 { return room - room/headroomPart - room/reservePart }

// affords reports whether phones with some rooms could keep a load thick through their turnover. Those whose room is
// not known are taken to be like the others.
func (s scale) affords(l load, rooms map[int64]int, keepers int) bool {
	var symbols, largest, known int
	for room, phones := range rooms {
		level, _ := s.target(l, room, 0)
		symbols += phones * level[share.Rest]
		if phones > 0 {
			largest = max(largest, level[share.Rest])
		}
		known += phones
	}
	return known > 0 && symbols*keepers/known >= twice+max(largest, turnover)
}

// Spare is the least that the phones must have free between them for new writes to be copied, given all their room.
// What is left is for making again the copies of those who leave.
func Spare(room int64) int64 { return room / reservePart / 2 }

package shareplan

import "lifeboat/internal/format/share"

const (
	// leastSite is the fewest phones whose shares can be twice what decodes with one phone to spare.
	leastSite = twice/share.Half + 1
	// A site of fewer phones than this may have two on its night shift, so each gets half of what decodes.
	smallSite = 30
	// A small site's large shares are cut back only once it has grown to this. With one threshold for both, a site whose
	// staff come and go around it would be sent every share again and again.
	grownSite = 36
	// aFifth is the most symbols of a page's ordinary bodies that one phone of a larger site gets: 52 of the 258 that
	// decode. It may safely have 64, but four such shares are 256, so a rebuild would still need five phones.
	aFifth = (share.Enough + 4) / 5
	// turnover is the symbols beyond twice that a site plans for, since some of its staff are always leaving.
	turnover = twice / 10
)

// ladder is the numbers of symbols that a phone may be given of each page's ordinary bodies. It steps down a rung when
// the history outgrows its room. Each rung is the least that lets some number of phones decode: 129 for two, 86 for
// three. They are a fifth or so apart, since every step down writes every share again.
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

// scaleOf takes the site, and how many of its phones can be counted on to keep shares.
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

// affords reports whether the site could keep a load thick, even while some of its staff are leaving. rooms says how many
// phones have each room. Any other keepers have not said, and are taken to be like those.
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

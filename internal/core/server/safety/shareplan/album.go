package shareplan

import (
	"iter"
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// An Album is to large bodies what a Tally is to pages: how many symbols of each the added phones have. Each body is
// one block. A phone gets at least the symbols that keep it thick. As room allows, it gets as many as let any fifth of the
// phones return it, which is up to six times its size in all.
type Album struct {
	bodies  []runstore.Item
	proved  []int
	claimed []int // with those that may be of another seal
	largest []int // for each body, the most symbols that one phone has
}

// NewAlbum starts with no phones. The bodies must be in order, and at most one for each position.
func NewAlbum(bodies []runstore.Item) *Album {
	return &Album{bodies: bodies, proved: make([]int, len(bodies)), largest: make([]int, len(bodies)), claimed: make([]int, len(bodies))}
}

// Within yields the place of each body that is in a set.
func (a *Album) Within(set event.Spans) iter.Seq[int] {
	return func(yield func(int) bool) {
		i := 0
		for _, span := range set {
			if i < len(a.bodies) && a.bodies[i].Span.First().Before(span.First()) { // most sets skip none
				skipped, _ := slices.BinarySearchFunc(a.bodies[i:], span.First(), func(it runstore.Item, at event.Position) int {
					return it.Span.First().Compare(at)
				})
				i += skipped
			}
			for ; i < len(a.bodies) && span.Covers(a.bodies[i].Span); i++ {
				if !yield(i) {
					return
				}
			}
		}
	}
}

// Proves reports whether a phone's shares of large bodies are all of these bodies' seals, with none listed twice.
func (a *Album) Proves(all share.Holdings) bool {
	for n, h := range all {
		var sum uint64
		for i := range a.Within(h.Spans) {
			sum += a.bodies[i].Seal
		}
		if !h.Valid() || sum != h.Seals || len(all[:n].Spans().Intersect(h.Spans)) > 0 {
			return false
		}
	}
	return true
}

// Add counts one more phone's shares of large bodies, less any symbols that it has been released from since it reported them.
func (a *Album) Add(all share.Holdings, trims ...share.Trim) {
	proved := a.Proves(all)
	for _, h := range all.After(trims) {
		if !h.Valid() {
			continue
		}
		for i := range a.Within(h.Spans) {
			a.largest[i] = max(a.largest[i], h.Count)
			a.claimed[i] += h.Count
			if proved {
				a.proved[i] += h.Count
			}
		}
	}
}

func (a *Album) thick(body int) bool { return a.proved[body]-a.largest[body] >= twice }

// IsSound reports whether a body's symbols need no repair.
func (a *Album) IsSound(body int) bool { return a.claimed[body] >= twice }

// IsCoded reports whether any phone has a share of a body.
func (a *Album) IsCoded(body int) bool { return a.claimed[body] > 0 }

// Thick is the bodies that are safe in their shares alone, with a phone to spare.
func (a *Album) Thick() event.Spans { return a.where(a.thick) }

// Sound is the bodies whose shares need no repair.
func (a *Album) Sound() event.Spans { return a.where(a.IsSound) }

// Outlives is the bodies that could still be decoded after the loss of any so many phones.
func (a *Album) Outlives(phones int) event.Spans {
	return a.where(func(body int) bool { return a.proved[body]-phones*a.largest[body] >= share.Enough })
}

// CanLose is the most phones after whose loss, whichever they are, the body at a position could still be decoded.
// It is negative if that cannot be now.
func (a *Album) CanLose(at event.Position) int {
	for body := range a.Within(event.Spans{at.Span()}) {
		if spare := a.proved[body] - share.Enough; spare >= 0 {
			return spare / a.largest[body]
		}
	}
	return -1
}

func (a *Album) where(test func(body int) bool) (set event.Spans) {
	for i := range a.bodies {
		if test(i) {
			set = set.Extend(a.bodies[i].Span)
		}
	}
	return set
}

// ShareBytes is at most what some symbols of a body take on a phone.
func (a *Album) ShareBytes(body, count int) int64 {
	if count == 0 {
		return 0
	}
	return int64(count*(share.WidthOf(a.bodies[body].Size)+share.ChecksumBytes) + proofBytes)
}

// FirstBytes is the oldest of some bodies, as many as make up so many bytes.
func (a *Album) FirstBytes(set event.Spans, bytes int64) (first event.Spans) {
	for i := range a.Within(set) {
		if bytes <= 0 {
			break
		}
		first = first.Extend(a.bodies[i].Span)
		bytes -= int64(a.bodies[i].Size)
	}
	return first
}

// largeLevel is the fewest symbols of each body that a phone is given, at a site with so many that count.
func largeLevel(site Site, keepers int) int {
	scale := scaleOf(site, keepers+site.Unheard)
	return min(scale.needed, scale.level(share.Half)[share.Essentials])
}

// widestLevel is the most: those with which any fifth of the phones, rounded up, return it.
func widestLevel(site Site, keepers int) int {
	fifth := max(1, (keepers+site.Unheard+4)/5)
	most := scaleOf(site, keepers).level(share.Half)[share.Rest]
	return max(largeLevel(site, keepers), min(most, (share.Enough+fifth-1)/fifth))
}

// FirmBytes is what a phone's shares take, but for the symbols that it could be released from to make room.
func (a *Album) FirmBytes(all share.Holdings, site Site, keepers int) (bytes int64) {
	least := largeLevel(site, keepers)
	for _, h := range all {
		for i := range a.Within(h.Spans) {
			bytes += a.ShareBytes(i, h.Count-a.surplus(i, h.Count, least))
		}
	}
	return bytes
}

// surplus is how many of a phone's symbols of a body are beyond a level, if the body would be thick without them.
func (a *Album) surplus(body, held, level int) int {
	if over := held - level; over > 0 && a.proved[body]-over-a.largest[body] >= twice {
		return over
	}
	return 0
}

// Due is the bytes that each of so many phones will have in shares, once it has its own of every body that is coded.
func (a *Album) Due(site Site, keepers int) (bytes int64) {
	level := largeLevel(site, keepers)
	for i := range a.bodies {
		if a.IsCoded(i) {
			bytes += a.ShareBytes(i, level)
		}
	}
	return bytes
}

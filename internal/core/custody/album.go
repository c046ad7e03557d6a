package custody

import (
	"iter"
	"slices"

	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// An Album is to large bodies what a Tally is to pages: how many symbols of each the added phones have. Each body is
// one block. A phone gets the fewest symbols that keep it thick, since room for large bodies is always short.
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

// Add counts one more phone's shares of large bodies.
func (a *Album) Add(all share.Holdings) {
	proved := a.Proves(all)
	for _, h := range all {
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

// largeLevel is how many symbols of each body a phone is given, at a site with so many that count.
func largeLevel(site Site, keepers int) int {
	scale := scaleOf(site, keepers+site.Unheard)
	return min(scale.needed, scale.level(share.Half)[share.Essentials])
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

// An AlbumWish is a phone that is syncing, and the site around it.
type AlbumWish struct {
	Shares share.Holdings // of large bodies
	Room   int64          // for runs and shares
	Part   int64          // of that, for large bodies
	Free   int64          // how much more it would keep, once its pages' shares have come
	Site   Site
	Parts  []int64     // every counted phone's room for large bodies
	Given  event.Spans // the bodies that the phones have undertaken to keep, if more may be coded
}

// Plan is the shares of large bodies that a phone is to be sent, repairs first, and whether more are due than fit a sync.
func (a *Album) Plan(wish AlbumWish) (gifts []Gift, more bool) {
	level := largeLevel(wish.Site, len(wish.Parts))
	if !wish.Site.Codes() || !a.Proves(wish.Shares) {
		return nil, false
	}
	held := make([]int, len(a.bodies))
	left := wish.Part
	for _, h := range wish.Shares {
		for i := range a.Within(h.Spans) {
			held[i] = h.Count
			left -= a.ShareBytes(i, h.Count)
		}
	}
	var repairs, others []int
	for _, i := range a.coded(wish, level) {
		switch {
		case held[i] >= level, held[i] > 0 && (a.thick(i) || wish.Site.Unheard > 0):
		case a.IsCoded(i) && !a.thick(i):
			repairs = append(repairs, i)
		default:
			others = append(others, i)
		}
	}
	free := wish.Free - wish.Room/reservePart
	batch := wish.Room / batchPart
	for _, i := range append(repairs, others...) {
		bytes := a.ShareBytes(i, level)
		growth := bytes - a.ShareBytes(i, held[i])
		// A share that is only made longer stands in for those of phones that have gone, and so may pass the phone's part.
		if growth > free || growth > left && (held[i] == 0 || a.IsSound(i)) {
			continue
		}
		if batch <= 0 {
			return gifts, true
		}
		gifts = append(gifts, Gift{Page: Page{Item: a.bodies[i]}, Large: level, Bytes: bytes})
		free -= growth
		left -= growth
		batch -= bytes
	}
	return gifts, false
}

// coded is every body that has any shares, and then as many others as enough phones have room for, the oldest first.
// The rest stay plain, which is how a few tablets can take what the phones cannot.
func (a *Album) coded(wish AlbumWish, level int) (bodies []int) {
	var room int64
	enough := (twice+level-1)/level + 1
	if parts := slices.Sorted(slices.Values(wish.Parts)); len(parts)+wish.Site.Unheard >= enough && len(parts) > 0 {
		room = parts[max(0, len(parts)-enough)]
	}
	for i := range a.bodies {
		if a.IsCoded(i) {
			bodies = append(bodies, i)
			room -= a.ShareBytes(i, level)
		}
	}
	for i := range a.Within(wish.Given) {
		if !a.IsCoded(i) && a.bodies[i].Size >= LeastCoded && a.ShareBytes(i, level) <= room {
			bodies = append(bodies, i)
			room -= a.ShareBytes(i, level)
		}
	}
	return bodies
}

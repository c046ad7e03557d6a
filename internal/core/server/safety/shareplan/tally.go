package shareplan

import (
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// twice is how many symbols of each block are kept at the least, once its plain copies have gone.
const twice = 2 * share.Enough

// A Tally is how well each page is kept by the phones that have been added to it.
type Tally struct {
	pages   Pages
	seals   []uint64                               // for each page, the sum of the seals of all the pages before it
	steps   []kept                                 // how each page differs from the one before, so that adding a phone need not visit every page
	sums    []kept                                 // nil until they are needed
	largest counts                                 // the most symbols that one phone has of any block
	lengths [len(share.Layers)][share.Half + 1]int // how many holdings have each number of symbols
	keepers int
	rooms   map[int64]int // how many phones have each room for shares, where that is known
}

// kept is what there is of one page.
type kept struct {
	proved    counts // symbols
	claimed   counts // symbols, with those that may be of another seal
	promised  int    // plain copies that phones have been told to keep
	confirmed int    // those of them that they hold
	present   int    // those of the promised that are on this shift's phones
}

func (k *kept) add(other kept, sign int) {
	for layer := range k.proved {
		k.proved[layer] += sign * other.proved[layer]
		k.claimed[layer] += sign * other.claimed[layer]
	}
	k.promised += sign * other.promised
	k.confirmed += sign * other.confirmed
	k.present += sign * other.present
}

// NewTally starts with no phones.
func NewTally(pages Pages) *Tally {
	t := &Tally{pages: pages, seals: make([]uint64, len(pages)+1), steps: make([]kept, len(pages)+1)}
	t.rooms = map[int64]int{}
	for i := range pages {
		t.seals[i+1] = t.seals[i] + pages[i].Seal
	}
	return t
}

// Pages is what is being tallied.
func (t *Tally) Pages() Pages { return t.pages }

// Seals is the sum of the pages' seals, which changes when the pages do.
func (t *Tally) Seals() uint64 { return t.seals[len(t.pages)] }

// Proves reports whether holdings, as a phone reported them, are all of these pages' seals, with no block listed twice.
func (t *Tally) Proves(all share.Holdings) bool {
	var listed [len(share.Layers)]event.Spans
	for _, h := range all {
		var sum uint64
		var places event.Spans // in the list of pages, since two parts of a page may have positions in common
		for from, to := range t.pages.covered(h.Spans) {
			sum += t.seals[to] - t.seals[from]
			places = places.Extend(event.Span{From: uint32(from) + 1, To: uint32(to)})
		}
		if !h.Valid() || sum != h.Seals || len(listed[h.Layer].Intersect(places)) > 0 {
			return false
		}
		listed[h.Layer] = listed[h.Layer].Union(places)
	}
	return true
}

// Add counts one more phone.
func (t *Tally) Add(k Keeper) { t.count(k, +1) }

// Remove takes back a phone that was added.
func (t *Tally) Remove(k Keeper) { t.count(k, -1) }

func (t *Tally) count(k Keeper, sign int) {
	t.sums = nil
	t.keepers += sign
	if k.Room != nil {
		t.rooms[*k.Room] += sign
		if t.rooms[*k.Room] == 0 {
			delete(t.rooms, *k.Room)
		}
	}
	add := func(set event.Spans, each kept) {
		for from, to := range t.pages.covered(set) {
			t.steps[from].add(each, sign)
			t.steps[to].add(each, -sign)
		}
	}
	add(k.Duty, kept{promised: 1})
	add(k.Duty.Intersect(k.Whole), kept{confirmed: 1})
	if k.Present {
		add(k.Duty, kept{present: 1})
	}
	for _, h := range k.Shares {
		if !h.Valid() {
			continue
		}
		var each kept
		each.claimed[h.Layer] = h.Count
		if k.Proved {
			each.proved = each.claimed
		}
		add(h.Spans, each)
		t.countLength(h, sign)
	}
}

// countLength keeps largest exact as phones come and go.
func (t *Tally) countLength(h share.Holding, sign int) {
	lengths := &t.lengths[h.Layer]
	lengths[h.Count] += sign
	largest := max(t.largest[h.Layer], h.Count)
	for largest > 0 && lengths[largest] == 0 {
		largest--
	}
	t.largest[h.Layer] = largest
}

func (t *Tally) of(page int) *kept {
	if t.sums == nil {
		t.sums = make([]kept, len(t.pages))
		var sum kept
		for i := range t.sums {
			sum.add(t.steps[i], +1)
			t.sums[i] = sum
		}
	}
	return &t.sums[page]
}

// spares reports whether a block would be left with twice what decodes, and one phone's symbols over, after losing some.
func (t *Tally) spares(page int, layer share.Layer, lost int) bool {
	return t.of(page).proved[layer]-lost-t.largest[layer] >= twice
}

// thick reports whether a page's symbols are enough for its plain copies to go.
func (t *Tally) thick(page int) bool {
	return t.spares(page, share.Essentials, 0) && t.spares(page, share.Rest, 0)
}

// sound reports whether a page's symbols need no repair. It believes those that are not proved yet, since proving
// them takes a moment and copying every page again takes hours.
func (t *Tally) sound(page int) bool {
	claimed := t.of(page).claimed
	return min(claimed[share.Essentials], claimed[share.Rest]) >= twice
}

// Thick is the positions that are safe in their shares alone, with a phone to spare.
func (t *Tally) Thick() event.Spans { return t.pages.Where(t.thick) }

// Sound is the positions whose shares need no repair.
func (t *Tally) Sound() event.Spans { return t.pages.Where(t.sound) }

// Outlives is the positions that could still be decoded after the loss of any so many phones.
func (t *Tally) Outlives(phones int) event.Spans {
	return t.pages.Where(func(page int) bool { return t.Times(page, phones) > 0 })
}

// OutlivesMost is the positions that could still be decoded after the loss of two thirds of the phones that have their shares.
func (t *Tally) OutlivesMost() event.Spans {
	return t.pages.Where(func(page int) bool { return t.Times(page, 2) >= 3 }) // with two phones over, since a third is seldom whole
}

// CanLose is the most phones after whose loss, whichever they are, a page could still be decoded. It is negative if that
// cannot be now.
func (t *Tally) CanLose(page int) int {
	most := t.keepers
	for _, layer := range []share.Layer{share.Essentials, share.Rest} {
		spare := t.of(page).proved[layer] - share.Enough
		if spare < 0 {
			return -1
		}
		most = min(most, spare/t.largest[layer])
	}
	return most
}

// Times is how many times over a page could be decoded after the loss of any so many phones.
func (t *Tally) Times(page, phones int) int {
	left := func(layer share.Layer) int { return t.of(page).proved[layer] - phones*t.largest[layer] }
	return max(0, min(left(share.Essentials), left(share.Rest))) / share.Enough
}

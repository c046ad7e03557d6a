package shareplan

import (
	"maps"
	"slices"
	"sort"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// This file plans one phone's shares of large bodies. Each body has a level, which is how many symbols of it the phone
// should have: at least what keeps it thick, and as room allows, what lets any fifth of the phones return it.

// An AlbumWish is a phone that is syncing, and the site around it.
type AlbumWish struct {
	Shares share.Holdings // of large bodies
	Room   int64          // for runs and shares
	Part   int64          // of that, for what makes large bodies safe
	Loan   int64          // of that, for them and longer shares of them, just now
	Duty   event.Spans    // its plain copies
	Free   int64          // how much more it would keep, once its pages' shares have come
	Ration int64          // about the most bytes that the air has time for
	Site   Site
	Parts  []int64     // every counted phone's room for large bodies
	Given  event.Spans // the bodies that the phones have undertaken to keep, if more may be coded
	InCare event.Spans // the bodies on the charts of patients in care
	Spared bool        // its battery is low, so it is sent only the shares that a body cannot do without
}

// An AlbumPlan is what one sync changes of a phone's shares of large bodies.
type AlbumPlan struct {
	Gifts []Gift // the most needed first
	Trims []share.Trim
	Freed int64 // by those
	More  bool  // there is more to do than fits one sync
	Tight bool  // the phone has too little room for the longest shares of every body
}

const (
	// mostInSync bounds the bytes of those gifts, since the phone's next copy of the records waits until they have crossed.
	// It bounds the shares that are cut too, since a phone writes the shorter before it drops the longer.
	mostInSync = 4 << 20
	// The shares of patients who have left are planned to leave one part in so many of the loan free. They are cut
	// only once that is full too, so that one more body does not have every share written again.
	loanSlack = 8
	// While the air is short, so many of the last bodies are coded at once, however many older ones are waiting for repair.
	newest = 8
	// Fewer phones take over the shares only if the site can then code more, by one part in so many.
	worthNarrowing = 8
)

// albumPlanning is one AlbumPlan as it is made.
type albumPlanning struct {
	*Album
	AlbumPlan
	wish AlbumWish

	held      []int // the phone's symbols of each body
	heldBytes int64
	levels    []int // the symbols that it should have of each
	batch     int64 // the most bytes to send, or to write again
}

// Plan brings a phone's shares of large bodies towards the longest that its room allows.
func (a *Album) Plan(wish AlbumWish) AlbumPlan {
	if !wish.Site.Codes() || !a.Proves(wish.Shares) {
		return AlbumPlan{}
	}
	p := albumPlanning{Album: a, wish: wish, held: make([]int, len(a.bodies)), batch: min(wish.Room/batchPart, mostInSync)}
	for _, h := range wish.Shares {
		for i := range a.Within(h.Spans) {
			p.held[i] = h.Count
			p.heldBytes += a.ShareBytes(i, h.Count)
		}
	}
	code := a.codeFor(wish)
	coded := a.coded(wish.Given, code)
	if wish.Part < code.room { // this phone is not one of those that the code counts on
		code = broadCode(wish)
	}
	loan := wish.Loan - a.staysPlain(wish.Duty, coded)
	inCare, others := a.byCare(coded, wish.InCare)
	p.setLevels(inCare, others, code.least, widestLevel(wish.Site, code.phones), loan)
	wanted := p.wanted(slices.Concat(inCare, others), code)
	owed := p.heldBytes
	for _, i := range wanted {
		owed += a.ShareBytes(i, p.levels[i]) - a.ShareBytes(i, p.held[i])
	}
	p.trim(slices.Concat(others, inCare), owed-loan, p.heldBytes-max(wish.Part, loan))
	p.give(wanted, max(wish.Part, loan)-p.heldBytes+p.Freed)
	return p.AlbumPlan
}

// A code is how a site keeps its large bodies thick: so many phones, each with so much room, hold so many symbols of each.
type code struct {
	phones int
	room   int64
	least  int
	narrow bool // it leaves out phones that have too little room
}

// codeAmong is the code for the so many phones with most room, which are in that order.
func codeAmong(phones int, rooms []int64, site Site) code {
	c := code{phones: phones, least: largeLevel(site, phones), narrow: phones < len(rooms)}
	if enough := (twice+c.least-1)/c.least + 1; phones > 0 && phones+site.Unheard >= enough {
		c.room = rooms[min(enough, phones)-1]
	}
	return c
}

func mostFirst(rooms []int64) []int64 {
	rooms = slices.Sorted(slices.Values(rooms))
	slices.Reverse(rooms)
	return rooms
}

func broadCode(wish AlbumWish) code {
	return codeAmong(len(wish.Parts), mostFirst(wish.Parts), wish.Site)
}

// codeFor spreads the bodies over every phone, unless some have too little room for that. The others then take longer shares.
func (a *Album) codeFor(wish AlbumWish) code {
	var perSymbol, proofs int64
	for i := range a.Within(a.where(a.IsCoded).Union(wish.Given)) {
		perSymbol += a.ShareBytes(i, 1) - proofBytes
		proofs += proofBytes
	}
	// fitted is the fraction of the bodies that a code has room for.
	fitted := func(c code) float64 { return float64(c.room) / float64(max(1, int64(c.least)*perSymbol+proofs)) }
	rooms := mostFirst(wish.Parts)
	best := codeAmong(len(rooms), rooms, wish.Site)
	for phones := len(rooms) - 1; phones >= leastSite && fitted(best) < 1; phones-- {
		if c := codeAmong(phones, rooms, wish.Site); fitted(c) > fitted(best)+fitted(best)/worthNarrowing {
			best = c
		}
	}
	for best.narrow && best.phones > leastSite && rooms[best.phones-1] < best.room {
		best.phones--
	}
	return best
}

// coded is every body that has any shares, and then as many of some others as a code has room for, the oldest first.
// The rest stay plain, which is how a few tablets can take what the phones cannot.
func (a *Album) coded(others event.Spans, c code) (bodies []int) {
	room := c.room
	for i := range a.bodies {
		if a.IsCoded(i) {
			bodies = append(bodies, i)
			room -= a.ShareBytes(i, c.least)
		}
	}
	for i := range a.Within(others) {
		if !a.IsCoded(i) && a.bodies[i].Size >= LeastCoded && a.ShareBytes(i, c.least) <= room {
			bodies = append(bodies, i)
			room -= a.ShareBytes(i, c.least)
		}
	}
	return bodies
}

// staysPlain is the bytes of those of a phone's copies that are not among some bodies to be coded.
func (a *Album) staysPlain(duty event.Spans, coded []int) (bytes int64) {
	coded = slices.Sorted(slices.Values(coded))
	for i := range a.Within(duty) {
		if _, found := slices.BinarySearch(coded, i); !found {
			bytes += int64(a.bodies[i].Size)
		}
	}
	return bytes
}

// byCare splits some bodies into those of patients in care and the others.
func (a *Album) byCare(bodies []int, inCare event.Spans) (theirs, others []int) {
	for _, i := range bodies {
		if inCare.Covers(a.bodies[i].Span) {
			theirs = append(theirs, i)
		} else {
			others = append(others, i)
		}
	}
	return theirs, others
}

// setLevels gives some room to the bodies of patients in care, and what those leave of it to the others.
func (p *albumPlanning) setLevels(inCare, others []int, least, most int, room int64) {
	first := p.fitting(inCare, least, most, room-p.bytesAt(others, least))
	second := p.fitting(others, least, first, room-room/loanSlack-p.bytesAt(inCare, first))
	p.Tight = first < most || second < first
	p.levels = make([]int, len(p.bodies))
	for _, i := range inCare {
		p.levels[i] = first
	}
	for _, i := range others {
		p.levels[i] = second
	}
}

// fitting is the highest level between two at which shares of some bodies fit some room, or else the lowest.
func (a *Album) fitting(bodies []int, least, most int, room int64) int {
	return least + sort.Search(most-least, func(n int) bool { return len(bodies) > 0 && a.bytesAt(bodies, least+n+1) > room })
}

func (a *Album) bytesAt(bodies []int, level int) (bytes int64) {
	for _, i := range bodies {
		bytes += a.ShareBytes(i, level)
	}
	return bytes
}

// wanted is those of some bodies whose shares the phone should be sent. Those that are not thick come first, the thinnest
// at their head. Only the newest are begun ahead of those, since a body's plain copies take room until it is thick.
func (p *albumPlanning) wanted(bodies []int, c code) []int {
	var thin, others []int
	rationed := p.wish.Ration < p.batch
	for _, i := range bodies {
		switch held := p.held[i]; {
		case held >= p.levels[i]:
		case p.wish.Spared && (!p.IsCoded(i) || p.IsSound(i)):
		case !p.thick(i) && (p.IsCoded(i) || rationed && i >= len(p.bodies)-newest) && (held == 0 || p.wish.Site.Unheard == 0):
			thin = append(thin, i)
		case worthLengthening(held, p.levels[i], c.phones) || c.narrow && held < c.least:
			others = append(others, i)
		}
	}
	slices.SortStableFunc(thin, func(a, b int) int { return p.claimed[a] - p.claimed[b] })
	return append(thin, others...)
}

// worthLengthening reports whether a share is so short that a third of the phones might not return its body. A longer one
// must be sent whole, so a few leavers or newcomers do not set that off.
func worthLengthening(held, level, phones int) bool {
	third := max(2, phones/3)
	return 3*held <= 2*level || third*held < share.Enough && third*level >= share.Enough
}

// trim cuts the shares of some bodies down to their levels, in turn, until an excess of bytes is gone or a batch has been
// written again. If even those would take so many bytes from the phone's records, it drops some whole. Every body stays thick.
func (p *albumPlanning) trim(bodies []int, excess, fromRecords int64) {
	kept := slices.Clone(p.held)
	cut := func(body, level int) {
		p.Freed += p.ShareBytes(body, kept[body]) - p.ShareBytes(body, level)
		kept[body] = level
	}
	batch := p.batch
	for _, i := range bodies {
		if p.Freed < excess && !p.More && p.surplus(i, p.held[i], p.levels[i]) > 0 {
			cut(i, p.levels[i])
			batch -= p.ShareBytes(i, p.levels[i])
			p.More = batch <= 0
		}
	}
	for _, i := range bodies {
		if p.Freed < fromRecords && !p.More && p.surplus(i, p.held[i], 0) > 0 {
			cut(i, 0)
		}
	}
	byLevel := map[int]event.Spans{}
	for i, level := range kept {
		if level < p.held[i] {
			byLevel[level] = byLevel[level].Extend(p.bodies[i].Span)
			p.levels[i] = level
		}
	}
	for _, level := range slices.Sorted(maps.Keys(byLevel)) {
		p.Trims = append(p.Trims, share.Trim{Layer: share.Large, Count: level, Spans: byLevel[level]})
	}
}

// give adds shares of some bodies, as far as they fit what is left of the phone's room for them.
func (p *albumPlanning) give(bodies []int, left int64) {
	free := p.wish.Free + p.Freed - p.wish.Room/reservePart
	batch := min(p.batch, p.wish.Ration)
	for _, i := range bodies {
		bytes := p.ShareBytes(i, p.levels[i])
		growth := bytes - p.ShareBytes(i, p.held[i])
		// A share that is only made longer stands in for those of phones that have gone, and so may pass the phone's part.
		if growth <= 0 || growth > free || growth > left && (p.held[i] == 0 || p.IsSound(i)) {
			continue
		}
		if batch <= 0 {
			p.More = true
			return
		}
		p.Gifts = append(p.Gifts, Gift{Page: Page{Item: p.bodies[i]}, Large: p.levels[i], Bytes: bytes})
		free -= growth
		left -= growth
		batch -= bytes
	}
}

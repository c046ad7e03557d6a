package reclaim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/server/safety/replication"
	"lifeboat/internal/core/server/stamping/outboxes"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

const (
	// An author sends its own writes once holders have brought nothing new for this long. That outlasts tailPatience.
	authorPatience = 4 * time.Second
	// An author whose writes are copied gives their holders this long to dial, unless staff are waiting on it.
	holderGrace = 1500 * time.Millisecond
	// An author's writes are scattered if holders list them in more than so many ranges, which average fewer writes than this.
	// A seal for each would cost more than copying them.
	fewRanges  = 32
	shortRange = 16
)

// An author is where one phone's writes are carried.
type author struct {
	phone     event.PhoneID
	copies    []carried // the first copies
	spread    []carried
	scattered bool
	expected  *outboxes.Head // set while the phone is leaving its next writes to holders
}

// carried is one range of one holder's list.
type carried struct {
	by  *holder
	ids stretch.Range
}

// index sorts the holders' lists by author, if any has changed.
func (b *Books) index() {
	if b.indexed {
		return
	}
	byPhone, spread := map[event.PhoneID][]carried{}, map[event.PhoneID][]carried{}
	b.copies = 0
	witnessed := b.allWitnessed()
	for _, h := range b.holders {
		b.copies += len(h.list.IDs)
		for _, r := range h.toAsk(h.first, witnessed) {
			byPhone[r.Phone] = append(byPhone[r.Phone], carried{h, r})
		}
		for _, r := range h.toAsk(h.list.Spread, witnessed) {
			spread[r.Phone] = append(spread[r.Phone], carried{h, r})
		}
	}
	for phone := range spread {
		byPhone[phone] = slices.Clip(byPhone[phone]) // so that an author with only spread copies is listed too
	}
	var authors []*author
	var all stretch.Ranges
	var ranges []stretch.Range // of one author
	for _, phone := range slices.Sorted(maps.Keys(byPhone)) {
		copies := byPhone[phone]
		writes := 0
		ranges = ranges[:0]
		for _, c := range copies {
			writes += c.ids.Len()
			ranges = append(ranges, c.ids)
		}
		for _, c := range spread[phone] {
			ranges = append(ranges, c.ids)
		}
		all = append(all, stretch.RangesOf(ranges...)...) // ids are in order of their phones first
		scattered := len(copies) > fewRanges && writes < shortRange*len(copies)
		authors = append(authors, &author{phone: phone, copies: copies, spread: spread[phone], scattered: scattered, expected: b.author(phone).expected})
	}
	b.authors, b.carried, b.indexed = authors, all, true
}

// sources is the copies that some of an author's writes may be asked of. Spread copies are among them only if no holder in reach
// has a first copy of one. A first holder has most authors' writes, so it sends them in few answers, and can then keep them as runs.
func (b *Books) sources(a *author, wanted stretch.Ranges) (copies []carried, spread bool) {
	if len(a.spread) == 0 || a.expected != nil {
		return a.copies, false
	}
	for _, c := range a.copies {
		if len(wanted) > 0 && b.inReach(c.by) && !c.by.client.Member.Revoked {
			wanted = wanted.Minus(stretch.Ranges{c.ids})
		}
	}
	copies = slices.Clip(a.copies)
	for _, c := range a.spread {
		if wanted.Overlaps(c.ids) {
			copies = append(copies, c)
		}
	}
	return copies, len(copies) > len(a.copies)
}

// author is never nil. It has no copies if nobody carries the phone's writes.
func (b *Books) author(phone event.PhoneID) *author {
	if i, found := slices.BinarySearchFunc(b.authors, phone, func(a *author, phone event.PhoneID) int { return cmp.Compare(a.phone, phone) }); found {
		return b.authors[i]
	}
	return &author{phone: phone}
}

// Expect decides who is to send the next writes of an author that is here. It returns how many the author must send
// itself before holders have the next. If that is none, holders are asked for them, or are waited for.
func (b *Books) Expect(head outboxes.Head) (own int) {
	a := b.author(head.IDs.Phone)
	a.expected = nil
	first := head.IDs.At(head.IDs.From)
	if b.isBare(first) { // by sending it, its author becomes a source of the blob too
		return 1
	}
	// A phone that staff are waiting on is about to be asked for its new writes, and a few more cost it no further turn.
	withNewWrites := head.Awaited != 0 && head.Last && head.IDs.Len() <= replication.LiveWrites && !b.asked(a.phone)
	if withNewWrites || b.forReview.Has(first) || b.now()-max(head.Since, b.asking.progressAt) >= authorPatience {
		return outboxes.All
	}
	own = outboxes.All
	here := 0 // holders that are worth asking for the first write
	for _, c := range a.copies {
		ids := head.IDs
		ids.From, ids.To = max(c.ids.From, ids.From), min(c.ids.To, ids.To)
		if ids.From > ids.To || ids.Boot != c.ids.Boot || !b.inReach(c.by) || !betterFromHolder(head, ids, c.by) {
			continue
		}
		own = min(own, int(ids.From-first.Counter))
		if ids.From == first.Counter {
			here++
		}
	}
	holdersMayCome := head.Copied && head.Awaited == 0 && !a.scattered && b.now()-head.Since < holderGrace
	if here >= event.SafeCopies || here > 0 && !holdersMayCome {
		a.expected = &head
		b.asking.idle = false
	}
	if holdersMayCome || b.asked(a.phone) {
		return 0
	}
	return own
}

// betterFromHolder reports whether a holder should send some of an author's next writes. A fast author sends its own if
// they are spread over several crews: it needs no signatures, and no wait between one crew's piece and the next.
func betterFromHolder(head outboxes.Head, ids stretch.Range, h *holder) bool {
	nearlyAll := 8*ids.Len() >= 7*head.IDs.Len()
	long := ids.Len() >= outboxes.All && head.Awaited == 0
	return head.Slow || !h.client.Slow() && (nearlyAll || long)
}

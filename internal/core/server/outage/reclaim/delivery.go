package reclaim

import (
	"crypto/ecdh"
	"slices"
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// A holder whose answer was of no use is asked again after this long. Its disk may have failed only for a moment.
const retryAfter = 5 * time.Second

// Keys are what it takes to open some authors' stretches.
type Keys struct {
	Site     trust.Key
	Authors  map[event.PhoneID]trust.Key // those that are on the roster
	Handover []*ecdh.PrivateKey
}

// Open unlocks a stretch, and checks that its author signed it. It may run on any goroutine.
func (k Keys) Open(s stretch.Stretch) (stretch.Chain, error) {
	author, known := k.Authors[s.IDs.Phone]
	if !known {
		return stretch.Chain{}, stretch.ErrForged
	}
	s, err := s.Unlock(k.Handover...)
	if err != nil {
		return stretch.Chain{}, err
	}
	return s.Open(k.Site, author)
}

// A Delivery is the writes in a holder's answer that their authors signed.
type Delivery struct {
	Ask    *Ask
	Events []event.Event
}

// Open checks a holder's answer, and keeps the writes that were asked for. It may run on any goroutine.
func (a *Ask) Open(answer *wire.Carried, keys Keys) Delivery {
	chains := answer.Bundle.Open(keys.Site, keys.Authors)
	bytes := 0
	for _, s := range answer.Stretches {
		if bytes >= 2*wire.MaxCarriedBytes {
			break
		}
		chain, err := keys.Open(s)
		if err != nil {
			bytes += stretch.MaxBytes // so that few bad stretches are worked on
			continue
		}
		bytes += event.EntryWeight*len(chain.Events) + chain.BodyBytes()
		chains = append(chains, chain)
	}
	slices.SortStableFunc(chains, func(x, y stretch.Chain) int { return x.Events[0].ID.Compare(y.Events[0].ID) })
	wanted := a.IDs.Minus(a.afterHoles(chains))
	d := Delivery{Ask: a, Events: make([]event.Event, 0, min(wanted.Len(), 2*askWrites))}
	for _, chain := range chains {
		ids := chain.IDs()
		for _, r := range (stretch.Ranges{ids}).Intersect(wanted) {
			d.Events = append(d.Events, chain.Events[r.From-ids.From:][:r.Len()]...)
		}
	}
	return d
}

// afterHoles is the writes that would overtake one which the holder has skipped, and which its author can send.
func (a *Ask) afterHoles(chains []stretch.Chain) (late stretch.Ranges) {
	ranges := make([]stretch.Range, len(chains))
	for i, chain := range chains {
		ranges[i] = chain.IDs()
	}
	got := stretch.RangesOf(ranges...)
	for _, r := range a.ordered {
		if holes := (stretch.Ranges{r}).Minus(got); len(holes) > 0 {
			r.From = holes[0].From
			late = append(late, r)
		}
	}
	return late
}

// Delivered takes the result of Open.
func (b *Books) Delivered(d Delivery) { b.asking.delivered = append(b.asking.delivered, d) }

// NextDelivery removes the oldest that is waiting to be stamped. The caller must give it to Take.
func (b *Books) NextDelivery() (d Delivery, ok bool) {
	if len(b.asking.delivered) == 0 {
		return d, false
	}
	d = b.asking.delivered[0]
	b.asking.delivered = slices.Delete(b.asking.delivered, 0, 1)
	return d, true
}

// An Outcome is what a server did with one carried write.
type Outcome int

// The outcomes.
const (
	Declined  Outcome = iota // there is no room for it
	Known                    // it was in the history already
	Stamped                  // it is now
	Filling                  // it is on its way into the position of its first stamp
	ForReview                // it is stored for review
	Rival                    // another write has its id, so it has gone to review under a new one
	Unjudged                 // it is a bare picture, and must come whole to be held for review
)

// A Tally is what has come from holders since the server started.
type Tally struct {
	Writes int
	// KnownUntil is the time of each author's newest write among those, in Unix milliseconds. It may have written since.
	KnownUntil map[event.PhoneID]int64
}

// Tally is for the status. The caller must not change it.
func (b *Books) Tally() Tally { return b.tally }

// Take gives each write of a delivery to the server, and says whether the holder has another under the same id.
// A delivery from before a Reset is dropped, since the holder is asked again.
func (b *Books) Take(d Delivery, take func(e event.Event, hasRival bool) Outcome) {
	h := b.find(d.Ask.From.Client)
	if h == nil || h.ask != d.Ask && !d.Ask.ForBlob {
		return
	}
	if !d.Ask.ForBlob {
		h.ask = nil
	}
	var taken, declined stretch.Ranges
	for _, e := range d.Events {
		outcome := take(e, h.list.Rivals.Has(e.ID))
		b.Note(&e, outcome)
		b.noteSource(h, e.ID, outcome)
		if outcome == Rival {
			h.differing.Add(e.ID)
		}
		if outcome == Unjudged {
			b.unjudged.Add(e.ID)
		}
		if outcome == Declined || outcome == Unjudged {
			declined.Add(e.ID)
		} else {
			taken.Add(e.ID)
		}
	}
	taken = taken.Minus(declined)
	if len(taken) == 0 && (d.Ask.Whole || !slices.ContainsFunc(declined, b.unjudged.Overlaps)) {
		h.retryAt = b.now() + retryAfter
	}
	h.rivalsSeen = h.rivalsSeen.Union(taken.Intersect(h.list.Rivals).Minus(b.filling))
	b.wanted, b.unjudged = b.wanted.Minus(taken), b.unjudged.Minus(taken)
	if d.Ask.ForBlob {
		return
	}
	for _, r := range d.Ask.IDs {
		b.author(r.Phone).expected = nil
	}
	b.stale, b.asking.idle = true, false
}

// Note records what became of a carried write, whether it came over a link or in a file.
func (b *Books) Note(e *event.Event, outcome Outcome) {
	if outcome == Stamped {
		b.asking.progressAt = b.now()
	}
	switch outcome {
	case ForReview:
		b.forReview.Add(e.ID)
		if !b.trusts(e.ID.Phone) {
			b.ofRevoked.Add(e.ID)
		}
	case Filling:
		b.filling.Add(e.ID)
		fallthrough
	case Stamped:
		if !e.Bare() { // a picture counts when its blob comes
			b.tally.Writes++
		}
		b.tally.KnownUntil[e.ID.Phone] = max(b.tally.KnownUntil[e.ID.Phone], e.Time)
	}
}

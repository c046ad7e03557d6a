package mesh

import (
	"time"

	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A holder is not offered again what it has declined, or anything if it does not answer, for at least this long.
const shunFor = 10 * time.Second

// A refusal is what an author has learnt from the parcels of one lane that a holder did not take. It withholds only what
// would fare no better, so that no write holds up another that fits.
type refusal struct {
	// Until then, the holder is offered no write whose body is as long as tooLong. Those found to be so are in passed.
	until   time.Duration
	tooLong int
	passed  stretch.Ranges
	// declined is the writes that it has turned down singly. They wait a little longer than those that were only passed
	// over, so each of those gets a turn: it may pack smaller.
	declined   stretch.Ranges
	mostWrites int // in one parcel, or zero for no limit
}

type refusalKey struct {
	holder event.PhoneID
	lane   lane
}

func (r *route) refusalOf(holder event.PhoneID, lane lane) *refusal {
	if r.refusals == nil {
		r.refusals = map[refusalKey]*refusal{}
	}
	key := refusalKey{holder, lane}
	if r.refusals[key] == nil {
		r.refusals[key] = &refusal{}
	}
	return r.refusals[key]
}

// shun withholds every write for a while.
func (r *refusal) shun(until time.Duration) { r.until, r.tooLong, r.passed = until, 0, nil }

func (r *refusal) shunned(now time.Duration) bool { return now < r.until && r.tooLong == 0 }

// noteDeclined takes a holder's refusal of a parcel. It can have been for want of room only if the holder had all of that.
func (r *refusal) noteDeclined(now time.Duration, p *parcel, hadAll bool) {
	// The longer the parcel, the longer the wait, or a photo that fits nowhere would fill the air.
	until := max(r.until, now+shunFor*time.Duration(1+p.sent/wire.MaxPart))
	if hadAll {
		r.mostWrites = max(1, p.ids.Len()/2)
	}
	if !hadAll || p.sent < leastRoom {
		r.shun(until)
		return
	}
	if p.ids.Len() > 1 { // half as many may fit
		return
	}
	if now >= r.until {
		r.tooLong, r.passed = p.bodyBytes, nil
	}
	if r.declined.Covers(p.ids) { // every write has had its turn
		r.declined = nil
	}
	r.until, r.tooLong = until, min(r.tooLong, p.bodyBytes)
	r.declined = r.declined.Union(stretch.Ranges{p.ids})
}

func (r *refusal) noteTaken() { r.mostWrites = min(2*r.mostWrites, stretch.MaxWrites) }

// sift leaves out of some writes those that are known to be withheld.
func (r *refusal) sift(now time.Duration, writes stretch.Ranges) stretch.Ranges {
	if now < r.until {
		writes = writes.Minus(r.passed)
	}
	if now < r.until+shunFor {
		writes = writes.Minus(r.declined)
	}
	return writes
}

// allowed is as many of the first of some writes as the holder may be offered together. If that is none, sift will
// leave out the first.
func (r *refusal) allowed(now time.Duration, events []event.Event) []event.Event {
	if r.mostWrites > 0 {
		events = events[:min(len(events), r.mostWrites)]
	}
	for i, e := range events {
		if now < r.until && len(e.Body) >= r.tooLong {
			r.passed.Add(e.ID)
			return events[:i]
		}
		if now < r.until+shunFor && r.declined.Covers(stretch.Only(e.ID)) {
			return events[:i]
		}
	}
	return events
}

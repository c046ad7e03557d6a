package holders

import (
	"slices"
	"time"

	"lifeboat/internal/core/clients"
	"lifeboat/internal/core/outboxes"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

const (
	// In a rebuild, authors get this long to dial before their writes are asked of others. They would be sent twice.
	authorGrace = time.Second
	// A carried write may have been stamped by the last server, so it waits this long at most for that server's tail.
	tailPatience = 3 * time.Second
	// No more batches than this are on their way at once, so that keepers can name them as fast as they are stamped.
	maxAsks = 8
)

// An Ask is one request to a holder, for writes of one author.
type Ask struct {
	From *clients.Session
	IDs  stretch.Ranges
}

// Author is the phone whose writes are asked for.
func (a *Ask) Author() event.PhoneID { return a.IDs[0].Phone }

// Any reports whether some phone carries anything.
func (b *Books) Any() bool { return len(b.holders) > 0 }

// Next chooses what to ask for with a turn on the air, and notes that it has been. It returns nil if there is nothing.
func (b *Books) Next(turn outboxes.Turn) *Ask {
	var ready []*holder
	var busyAuthors []event.PhoneID
	var ranges []stretch.Range
	for _, h := range b.holders {
		if h.ask != nil && !h.ask.From.Stalled {
			busyAuthors = append(busyAuthors, h.ask.Author())
		}
		if len(h.wanted) > 0 && b.inReach(h) && !b.putOff(h, turn) {
			ready = append(ready, h)
			ranges = append(ranges, h.wanted...)
		}
	}
	ready = slices.DeleteFunc(ready, func(h *holder) bool { return h.ask != nil || !turn.OnMedium(h.client) })
	if len(ready) == 0 || len(busyAuthors) >= maxAsks {
		return nil
	}
	for wanted := stretch.RangesOf(ranges...); len(wanted) > 0; {
		ofAuthor := wanted.Of(wanted[0].Phone)
		wanted = wanted[len(ofAuthor):]
		if slices.Contains(busyAuthors, ofAuthor[0].Phone) {
			continue
		}
		if h := fastestWith(ready, ofAuthor[0].At(ofAuthor[0].From)); h != nil {
			h.ask = &Ask{From: h.session, IDs: unbrokenStart(ofAuthor, h.wanted)}
			return h.ask
		}
	}
	return nil
}

// putOff reports whether a holder is better asked a little later.
func (b *Books) putOff(h *holder, turn outboxes.Turn) bool {
	waited := b.now() - h.listedAt
	return h.waitUntil != 0 && waited < authorGrace ||
		waited < tailPatience && turn.TailComing() ||
		turn.HistoryComing() && b.outdated(h)
}

func fastestWith(holders []*holder, id event.ID) (best *holder) {
	for _, h := range holders {
		if h.wanted.Has(id) && (best == nil || best.client.Slow() && !h.client.Slow()) {
			best = h
		}
	}
	return best
}

// unbrokenStart is the first of the wanted writes, up to the first that a holder lacks. It has the very first.
func unbrokenStart(wanted, has stretch.Ranges) stretch.Ranges {
	n := slices.IndexFunc(wanted, func(r stretch.Range) bool { return !has.Covers(r) })
	switch n {
	case -1:
		return wanted
	case 0:
		return wanted.Intersect(has)[:1]
	}
	return wanted[:n]
}

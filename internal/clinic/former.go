package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A record that was imported over a lost page is at the end of the history. A chart takes it where it first was.

func (r *Record) place() event.Position {
	if r.entry == nil {
		return r.Position
	}
	return r.entry.FirstPlace()
}

func (r *Record) returned() bool { return r.place() != r.Position }

// inFormerPlaces moves each such record of a chain back, and with it those that were stamped late and had preceded it.
func (h history) inFormerPlaces() history {
	if !slices.ContainsFunc(h, (*Record).returned) {
		return h
	}
	listings := make([]event.Listing, len(h))
	var stamped []*event.Listing
	for i, r := range h {
		if r.Position.Seq != 0 {
			listings[i] = event.Listing{ID: r.ID, Time: r.entry.Time, Seen: r.entry.Seen, Position: r.Position, First: r.place(), Place: r.listed()}
			stamped = append(stamped, &listings[i])
		}
	}
	event.RestorePlaces(stamped)
	var moving, others history
	for i, r := range h {
		if listings[i].Restored {
			r.ahead = &listings[i].Place
		}
		if r.returned() || listings[i].Restored {
			moving = append(moving, r)
		} else {
			others = append(others, r)
		}
	}
	slices.SortStableFunc(moving, func(a, b *Record) int { return a.listed().Compare(b.listed()) })
	return weave(others, moving)
}

// openers finds the entries that may be a chart's first record, which says how the key is spelt, and which ward a
// patient who was never placed is in. It also finds the leaders.
type openers struct {
	earliest event.Position
	lead     leaders
}

// has is asked of each of a chain's entries in turn.
func (o *openers) has(i int, e *event.Entry) bool {
	leading := o.lead.has(e)
	former, returned := e.Former()
	if returned && (o.earliest.Seq == 0 || former.Before(o.earliest)) {
		o.earliest = former
		return true
	}
	return i == 0 || leading
}

// leaders finds a chain's first few entries, as far as one that gives no time of care. They say when a tag was in use.
type leaders struct {
	found int
	done  bool
}

// has is asked of each of a chain's entries in turn.
func (l *leaders) has(e *event.Entry) bool {
	const most = 8
	if l.done || e.Body == nil {
		return false
	}
	_, timed := NewRecord(e).statedTime()
	l.found++
	l.done = !timed || l.found == most
	return true
}

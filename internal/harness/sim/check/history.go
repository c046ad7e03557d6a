package check

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

func names(e *event.Event, entity event.Entity) bool { return slices.Contains(e.Entities, entity) }

// A Doubt is what a server admits that it cannot put in order. The zero value admits nothing.
type Doubt struct {
	Phones []event.PhoneID
	Named  []Hole
}

func (d Doubt) names(w *write) bool {
	return slices.ContainsFunc(d.Named, func(h Hole) bool { return h.ID == w.ID })
}

// Founded checks that a whole history does lack some event of each phone that is doubted.
func (r *Record) Founded(history []event.Entry, admitted Doubt) error {
	for _, phone := range admitted.Phones {
		if !slices.ContainsFunc(r.order, func(w *write) bool {
			return w.ID.Phone == phone && !admitted.names(w) && !slices.ContainsFunc(history, func(e event.Entry) bool { return e.ID == w.ID })
		}) {
			return finding(ErrHidden, "the order of phone %08x is doubted, though all its events are known", phone)
		}
	}
	return nil
}

// InOrder checks a history, or one chart of it: each event is one that was written, comes once, and follows its
// author's earlier events and all that its author had seen.
// Two boots may be out of order only if the server admits to doubting that phone's order, and the event that
// links them is neither in the history nor among the named holes.
func (r *Record) InOrder(history []event.Entry, admitted Doubt) error {
	r.Stamped(history)
	place := map[*write]int{}
	for i := range history {
		w := r.writes[history[i].ID]
		if w == nil {
			return r.broken
		}
		if _, again := place[w]; again {
			return finding(ErrTwice, "%s", w)
		}
		place[w] = i
	}
	return cmp.Or(r.byAuthor(history, place, admitted), r.afterWhatWasSeen(history), r.afterWhatWasNamed(history, place), r.byPosition(history))
}

func (r *Record) byAuthor(history []event.Entry, place map[*write]int, admitted Doubt) error {
	linked := func(w *write) bool {
		_, present := place[w]
		return w.follows != nil && (!slices.Contains(admitted.Phones, w.ID.Phone) || present || w.follows.ID.Boot == w.ID.Boot || admitted.names(w))
	}
	for i := range history {
		w := r.writes[history[i].ID]
		for earlier := w; linked(earlier); {
			earlier = earlier.follows
			if j, present := place[earlier]; present && j > i {
				return finding(ErrReordered, "%s comes before its author's earlier %s", w, earlier)
			} else if present {
				break
			}
		}
	}
	return nil
}

func (r *Record) afterWhatWasSeen(history []event.Entry) error {
	var after event.Spans // the positions of the entries that follow
	for i, e := range slices.Backward(history) {
		if e.ID.Phone != 0 { // a server says what an outside write had seen, and an acceptance adds nothing to that
			e.Seen = r.writes[e.ID].Seen // and not what an acceptance added, whose first stamps are void
		}
		if len(after.Intersect(e.Seen.All.Union(e.Seen.Essential))) > 0 {
			for j := i + 1; j < len(history); j++ {
				if later := &history[j]; shareEntity(&e.Event, &later.Event) && e.Saw(later) {
					return finding(ErrReordered, "%s comes before %s, which its author had seen", r.writes[e.ID], r.writes[later.ID])
				}
			}
		}
		after = after.Union(event.Spans{e.Position.Span()})
	}
	return nil
}

// byPosition checks that an event comes before a lower position only where a later event of its phone, or one that
// depends on it, has an earlier stamp, or a review has taken it back.
func (r *Record) byPosition(history []event.Entry) error {
	for i := 1; i < len(history); i++ {
		ahead := &history[i-1]
		next := &history[i]
		w, at := r.writes[ahead.ID], r.listedAt(ahead)
		if r.listedAt(next).Before(at) && !r.overtaken(w, at) && !r.neededBefore(w, at) && !r.passesForLost(w, at) {
			return finding(ErrReordered, "%s comes before %s", ahead.Position, next.Position)
		}
	}
	return nil
}

// listedAt is an entry's position or, if a review has put it back where it was, that earlier one. It must truly have had it.
func (r *Record) listedAt(e *event.Entry) event.Position {
	if was, returned := e.Former(); returned && slices.Contains(r.writes[e.ID].stamps, was) {
		return was
	}
	return e.Position
}

// overtaken reports whether a write that its phone made later has a stamp before the given one.
func (r *Record) overtaken(w *write, at event.Position) bool {
	return w.author != nil && slices.ContainsFunc(r.order[slices.Index(r.order, w)+1:], func(later *write) bool {
		return later.ID.Phone == w.ID.Phone && slices.ContainsFunc(later.stamps, func(p event.Position) bool { return p.Before(at) })
	})
}

// A Claim is what a server says that it has.
type Claim struct {
	Disks   []*Disk       // all that these hold,
	Revoked []*Disk       // and all the sealed history that these hold,
	Since   time.Duration // if they have held it since before this time,
	Void    event.Spans   // but for what a revoked server stamped here
	Entity  *event.Entity // of this entity alone, if set
	// Remnants is what is right of the disks' spoiled shares.
	Remnants []Remnant
	// UnderReview, if set, leaves out the carried writes of the authors that have been revoked.
	UnderReview func(author event.PhoneID) bool
	// Unwrapped has a wrapper owed only as the record in it.
	Unwrapped bool
	// Excused, if set, leaves out events by their kind and the time of any of their stamps, in Unix seconds.
	Excused func(kind string, stamped int64) bool
}

// honest is the claim's disks, but for those that hold forgeries.
func (c Claim) honest() []*Disk {
	return slices.DeleteFunc(slices.Concat(c.Disks, c.Revoked), func(d *Disk) bool { return d.Forges })
}

// Includes checks that entries include every event of a claim.
func (r *Record) Includes(entries []event.Entry, c Claim) error {
	present := map[event.ID]bool{}
	for i := range entries {
		present[entries[i].ID] = true
	}
	for _, w := range r.order {
		if present[w.ID] || c.Unwrapped && r.wrapsOneOf(w, present) || c.Entity != nil && !names(&w.Event, *c.Entity) {
			continue
		}
		if c.Excused != nil && slices.ContainsFunc(w.stamps, func(at event.Position) bool { return c.Excused(w.Kind, r.times[at]) }) {
			continue
		}
		void := slices.ContainsFunc(w.stamps, c.Void.Has)
		for i, d := range slices.Concat(c.Disks, c.Revoked) {
			if h := d.copies[w]; h != nil && h.sinceOutside(w, c.Void) < c.Since && (!d.Forges && d.holdsOutside(w, c.Void) || h.outbox && !void && i < len(c.Disks)) {
				return finding(ErrLost, "%s is absent, and %s has had it since %s", w, d.Name, h.since.Round(time.Millisecond))
			}
		}
		if d, since := c.carriedIn(w); d != nil {
			return finding(ErrLost, "%s is absent, and %s has carried it since %s", w, d.Name, since.Round(time.Millisecond))
		}
		if r.decodes(w, trial{disks: c.honest(), before: c.Since, void: c.Void, symbols: share.Enough}) {
			return finding(ErrLost, "%s is absent, and the phones have had enough of its symbols since before %s", w, c.Since.Round(time.Millisecond))
		}
		if r.salvages(w, c) {
			return finding(ErrLost, "%s is absent, and the right symbols of a spoiled share would make enough", w)
		}
	}
	return nil
}

// Gaps is what a server lists as missing.
type Gaps struct {
	Positions event.Spans
	Named     []Hole
}

// A Hole is a missing entry, as it is listed under one of its entities.
type Hole struct {
	Position event.Position
	ID       event.ID
	Entity   event.Entity
	Kind     string
}

// Accounts checks a server's history and gaps against every index on a claim's disks. Each event is at its earliest
// stamp there; each one that is absent is listed by name; and each position below the highest is accounted for.
func (r *Record) Accounts(history []event.Entry, gaps Gaps, c Claim) error {
	at := map[event.ID]event.Position{}
	listed := map[event.ID]bool{}
	for i := range history {
		at[history[i].ID] = history[i].Position
	}
	for _, h := range gaps.Named {
		_, present := at[h.ID]
		if w := r.stamps[h.Position]; present || w == nil || w.ID != h.ID || w.Kind != h.Kind || !names(&w.Event, h.Entity) {
			return finding(ErrHidden, "%+v is listed as missing, which is not so", h)
		}
		listed[h.ID] = true
	}
	disks := c.honest()
	known := indexed(disks).Union(r.codedIndex(disks)).Minus(c.Void)
	for _, span := range known.Union(coded(disks).Minus(c.Void)).FromStart() {
		for p := span.First(); p.Seq <= span.To; p.Seq++ {
			w := r.stamps[p]
			if w == nil {
				w = &write{}
			}
			first, present := at[w.ID]
			switch {
			case c.Void.Has(p):
			case present && known.Has(p) && p.Before(first):
				return finding(ErrReordered, "%s is at %s, though its stamp at %s survives", w, first, p)
			case !present && known.Has(p) && !listed[w.ID]:
				return finding(ErrHidden, "%s is missing and has an index, but is not listed by name", w)
			case !present && !listed[w.ID] && !gaps.Positions.Has(p):
				return finding(ErrHidden, "%s is missing, and is not listed", p)
			}
		}
	}
	return nil
}

// indexed is the positions that the disks can name now.
func indexed(disks []*Disk) event.Spans {
	var spans []event.Span
	for _, d := range disks {
		for _, entries := range d.runs {
			spans = append(spans, spanOf(entries))
		}
	}
	return event.SpansOf(spans...)
}

func spanOf(entries []event.Entry) event.Span {
	first := entries[0].Position
	return event.Span{Term: first.Term, From: first.Seq, To: entries[len(entries)-1].Position.Seq}
}

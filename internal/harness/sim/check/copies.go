package check

import (
	"cmp"
	"math"
	"time"

	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// checkCopies is the first promise, at every moment. A write is on its author's phone until three phones have it,
// and from then on it outlives any two phones, less as many as faults have taken copies or symbols from.
func (r *Record) checkCopies(w *write) {
	r.checkCopied(w)
	if w.leftToServers && w.state != event.Safe && !w.archived {
		r.checkOnTwoServers(w)
		return
	}
	if w.state == "" || w.state != event.Safe && (w.author == nil || w.orphaned || w.lostWithClone() || w.author.copies[w] != nil) {
		return
	}
	if len(w.lost) >= event.SafeCopies || w.archived {
		return
	}
	var unharmed []*Disk
	for _, d := range r.disks {
		if onClone := w.state != event.Safe && d.Enrolment == w.ID.Phone && d.copies[w] != nil && d.copies[w].outbox; onClone {
			return
		}
		if d.Enrolment != 0 && !w.lost[d.Enrolment] {
			unharmed = append(unharmed, d)
		}
	}
	holders := plainHolders(w, unharmed)
	switch {
	case len(holders)+len(w.lost) >= event.SafeCopies:
	case !r.outlives(w, unharmed, event.SafeCopies-1-len(w.lost)):
		r.Fail(finding(ErrLost, "%s is %s, but only phones %08x have it, its symbols are too few, and faults took %d copies", w, w.state, holders, len(w.lost)))
	case len(w.lost) == 0 && !r.decodes(w, trial{disks: unharmed, before: forever, symbols: 2 * share.K}):
		r.Fail(finding(ErrLost, "%s is %s, but only phones %08x have it, and its symbols are not twice what decodes", w, w.state, holders))
	}
}

// Archived notes the history that a mission was closed with. The archive stands in for the phones' copies of it.
func (r *Record) Archived(history []event.Entry) {
	r.Stamped(history)
	for i := range history {
		if w := r.writes[history[i].ID]; w != nil {
			w.archived = true
		}
	}
}

// CheckAllCopies holds every write to the first promise, as each is whenever it loses a copy or a symbol.
func (r *Record) CheckAllCopies() {
	for _, w := range r.order {
		r.checkCopies(w)
	}
}

// lostWithClone reports whether only an image of its author's disk ever had the write durably, and a fault took that.
func (w *write) lostWithClone() bool { return !w.queued && w.lost[w.ID.Phone] }

// Receipted checks that a phone which is shown a position can name every earlier one that three phones cannot.
func (d *Disk) Receipted(at event.Position) {
	for _, span := range (event.Spans{at.Span()}).FromStart().Minus(d.named) {
		if thin := d.record.namedByFew(span); len(thin) > 0 {
			d.record.Fail(finding(ErrHidden, "%s has a receipt for %s, but no index of %s", d.Name, at, thin[0].First()))
		}
	}
}

// namedByFew is the part of a span that fewer than three phones have ever had an index of.
func (r *Record) namedByFew(span event.Span) event.Spans {
	var atLeast [event.SafeCopies + 1]event.Spans
	atLeast[0] = event.Spans{span}
	for _, d := range r.disks {
		for n := event.SafeCopies; n > 0 && d.Enrolment != 0; n-- {
			atLeast[n] = atLeast[n].Union(atLeast[n-1].Intersect(d.named))
		}
	}
	return atLeast[0].Minus(atLeast[event.SafeCopies])
}

// Reached checks that each write which was in the phone's outbox before some time has reached a state.
func (d *Disk) Reached(state event.State, before time.Duration) error {
	for _, w := range d.record.order {
		if h := d.copies[w]; h != nil && h.outbox && h.since < before && (state == event.Safe || h.local) {
			return finding(ErrWaited, "%s is still %s on %s", w, cmp.Or(w.state, event.Local), d.Name)
		}
	}
	return nil
}

// Waiting is the writes that are in the phone's outbox.
func (d *Disk) Waiting() (events []event.Event) {
	for _, w := range d.record.order {
		if h := d.copies[w]; h != nil && h.outbox {
			events = append(events, w.Event)
		}
	}
	return events
}

// AllSafe checks that no write is still waiting in the phone's outbox.
func (d *Disk) AllSafe() error { return d.Reached(event.Safe, math.MaxInt64) }

// Survives checks that the disks, between them, have every safe write.
func (r *Record) Survives(disks []*Disk) error {
	for _, w := range r.order {
		if w.state == event.Safe && !r.outlives(w, disks, 0) {
			return finding(ErrLost, "%s is safe, and the %d disks that are left cannot give it", w, len(disks))
		}
	}
	return nil
}

// Coverage is the fewest of the disks whose loss would take a safe write, and the largest part of the writes that one
// can read.
func (r *Record) Coverage(disks []*Disk) (fewest int, readable float64) {
	for _, d := range disks {
		readable = max(readable, float64(len(d.copies))/float64(len(r.order)))
	}
	fewest = len(disks)
	for _, w := range r.order {
		for w.state == event.Safe && fewest > 0 && !r.outlives(w, disks, fewest-1) {
			fewest--
		}
	}
	return fewest, readable
}

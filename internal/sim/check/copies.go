package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lifeboat/internal/event"
)

// checkCopies is the first promise, at every moment. A write is on its author's phone until three phones have it,
// and from then on it falls below three only by as many copies as faults have destroyed.
func (r *Record) checkCopies(w *write) {
	if w.state == "" || w.state != event.Safe && (w.author == nil || w.orphaned || w.lostWithClone() || w.author.copies[w] != nil) {
		return
	}
	var holders []event.PhoneID
	for _, d := range r.disks {
		if d.Enrolment != 0 && d.copies[w] != nil && !w.lost[d.Enrolment] && !slices.Contains(holders, d.Enrolment) {
			holders = append(holders, d.Enrolment)
		}
		onClone := w.state != event.Safe && d.Enrolment == w.ID.Phone && d.copies[w] != nil && d.copies[w].outbox
		if onClone || len(holders)+len(w.lost) >= event.SafeCopies {
			return
		}
	}
	r.Fail(finding(ErrLost, "%s is %s, but only phones %08x have it, and faults took %d copies", w, w.state, holders, len(w.lost)))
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

// AllSafe checks that no write is still waiting in the phone's outbox.
func (d *Disk) AllSafe() error { return d.Reached(event.Safe, math.MaxInt64) }

// Survives checks that the disks, between them, have every safe write.
func (r *Record) Survives(disks []*Disk) error {
	for _, w := range r.order {
		if w.state == event.Safe && !slices.ContainsFunc(disks, func(d *Disk) bool { return d.copies[w] != nil }) {
			return finding(ErrLost, "%s is safe, and none of the %d disks left has it", w, len(disks))
		}
	}
	return nil
}

// Coverage is the fewest of the disks that any safe write is on, and the largest share of the writes that one has.
func (r *Record) Coverage(disks []*Disk) (fewest int, share float64) {
	copies := map[*write]int{}
	for _, d := range disks {
		share = max(share, float64(len(d.copies))/float64(len(r.order)))
		for w := range d.copies {
			copies[w]++
		}
	}
	fewest = len(disks)
	for _, w := range r.order {
		if w.state == event.Safe {
			fewest = min(fewest, copies[w])
		}
	}
	return fewest, share
}

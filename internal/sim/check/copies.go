package check

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/event"
)

// checkCopies is the first promise, at every moment. A write is on its author's phone until three phones have it,
// and from then on it falls below three only by as many copies as faults have destroyed.
func (r *Record) checkCopies(w *write) {
	if w.state == "" || w.state != event.Safe && (w.author == nil || w.orphaned || w.author.copies[w] != nil) {
		return
	}
	enrolments := maps.Clone(w.lost)
	var holders []string
	for _, d := range r.disks {
		if d.Enrolment != 0 && d.copies[w] != nil {
			enrolments[d.Enrolment], holders = true, append(holders, d.Name)
		}
	}
	if len(enrolments) < event.SafeCopies {
		r.Fail(finding(ErrLost, "%s is %s, but only %v have it, and faults took %d copies", w, w.state, holders, len(w.lost)))
	}
}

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

// AllSafe checks that no write is still waiting in the phone's outbox.
func (d *Disk) AllSafe() error {
	for _, w := range d.record.order {
		if h := d.copies[w]; h != nil && h.outbox {
			return finding(ErrWaited, "%s is still %s on %s", w, w.state, d.Name)
		}
	}
	return nil
}

// Survives checks that the disks, between them, have every write that was called safe by a given time.
func (r *Record) Survives(disks []*Disk, by time.Duration) error {
	for _, w := range r.order {
		if w.state == event.Safe && w.written <= by && !slices.ContainsFunc(disks, func(d *Disk) bool { return d.copies[w] != nil }) {
			return finding(ErrLost, "%s is safe, and none of the %d disks left has it", w, len(disks))
		}
	}
	return nil
}

// FewestCopies is the least number of phones that any safe write is on.
func (r *Record) FewestCopies() int {
	fewest := len(r.disks)
	for _, w := range r.order {
		if n := 0; w.state == event.Safe {
			for _, d := range r.disks {
				if d.Enrolment != 0 && d.copies[w] != nil {
					n++
				}
			}
			fewest = min(fewest, n)
		}
	}
	return fewest
}

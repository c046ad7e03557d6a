package clinic

import (
	"slices"
	"time"

	"lifeboat/internal/clinic/record"
)

// sameDose is how near in time two doses of a drug must be to count as one dose given twice, if no order says more.
const sameDose = 30 * time.Minute

// doubleDoses raises each dose that was given by someone who did not know that it had been.
func doubleDoses(in *record.Inbox, k record.Knowledge, c *drugChart) {
	raised := map[[2]*record.Record]bool{}
	raiseAs := func(headline string, a, b *Dose) {
		pair := [2]*record.Record{a.record, b.record}
		if b.record.Before(a.record) {
			slices.Reverse(pair[:])
		}
		unknowing := !k.Saw(pair[1], pair[0]) && !k.SawAhead(pair[0], pair[1])
		if unknowing && !raised[pair] {
			raised[pair] = true
			in.Raise(record.AlertDose, headline, pair[:], DoseInWords)
		}
	}
	twice := func(a, b *Dose) { raiseAs("One dose was given twice", a, b) }
	c.eachRepeatedSlot(twice)
	c.eachNeighbours(func(previous, d *Dose) {
		o := c.byID[d.Order]
		near := sameDose.Milliseconds()
		if o != nil && o.EveryH > 0 {
			near = o.every() / 2
		}
		switch apart := d.At - previous.At; {
		case apart <= near:
			twice(previous, d)
		case apart < leastApart(o) && d.record.Band() != previous.record.Band():
			raiseAs("One drug was given again too soon, under another wristband", previous, d)
		}
	})
}

// eachRepeatedSlot visits the doses that were written as the same due dose of one order. A later top-up does not undo a
// double dose, so every pair of neighbours counts.
func (c *drugChart) eachRepeatedSlot(visit func(a, b *Dose)) {
	type slot struct{ order, due string }
	last := map[slot]*Dose{}
	for i := range c.doses {
		d := &c.doses[i]
		s := slot{due: d.record.Field("due")}
		if s.due == "" || !d.Given {
			continue
		}
		s.order = d.record.Field("order", "drug")
		if previous := last[s]; previous != nil && !c.apartOnPaper(previous, d) {
			visit(previous, d)
		}
		last[s] = d
	}
}

// apartOnPaper reports whether two doses of a course are different ones, typed up by two people at once.
func (c *drugChart) apartOnPaper(a, b *Dose) bool {
	o := c.byID[b.Order]
	fromPaper := a.record.DoneEarlier() || b.record.DoneEarlier()
	return fromPaper && o != nil && o.EveryH > 0 && max(a.At-b.At, b.At-a.At) > o.every()/2
}

// eachNeighbours visits the doses of one drug that follow each other, whichever orders they name.
func (c *drugChart) eachNeighbours(visit func(previous, d *Dose)) {
	last := map[string]*Dose{}
	for _, d := range slices.DeleteFunc(slices.Clone(c.byTime), func(d *Dose) bool { return !d.Given }) {
		key := c.keys.of(c.drugOf(d))
		if previous := last[key]; previous != nil && key != "" {
			visit(previous, d)
		}
		last[key] = d
	}
}

package clinic

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A stay's second registration that admits the patient to another ward may be a transfer, a slip, or a return whose
// discharge was forgotten. Records cannot tell, so it is a claim on the patient until a change of place is written knowing it.

// rearrivals follows those registrations through a passage.
type rearrivals struct {
	open   []rearrival
	placed *Record // the last of the stay's records that named a ward
}

type rearrival struct {
	arrival *Record
	// disputed says that the patient had moved. Until then a registration gives the first place, and outside systems go by it.
	disputed bool
}

// noteRegistration takes one that is no change of place. The last change may be nil.
func (c *rearrivals) noteRegistration(k knowledge, r, last *Record) {
	ward := r.Field("ward")
	if ward == "" || last != nil && (last.Kind == KindDischarge || !k.isAbout(r, last.band())) {
		return
	}
	placed := c.placed
	same := placed != nil && SameWard(ward, placed.Field("ward"))
	switch {
	case same && last != nil:
		c.settle(k, r)
	case last != nil && r.admits() && !k.wroteAfter(last, r):
		c.open = append(tail(c.open, leastReach), rearrival{arrival: r, disputed: true})
	case last == nil && !same:
		c.open = nil
		if r.admits() && placed != nil && k.isAbout(r, placed.band()) {
			c.open = []rearrival{{arrival: r}}
		}
		c.placed = r
	}
}

func (c *rearrivals) noteChange(k knowledge, r *Record) {
	c.settle(k, r)
	if r.Field("ward") != "" {
		c.placed = r
	}
}

func (c *rearrivals) settle(k knowledge, r *Record) {
	c.open = slices.DeleteFunc(c.open, func(one rearrival) bool {
		return r.hadNoRoomFor(one.arrival) || k.wroteAfter(r, one.arrival) || k.outdates(r, one.arrival) || r.byOutsider() && !one.disputed ||
			SameWard(r.Field("ward"), one.arrival.Field("ward"))
	})
}

// hadNoRoomFor reports whether a record is older than something that a write names of its term, or than all the
// terms that it can name. Earlier releases did not name such a registration, so the author is taken to have had it.
func (r *Record) hadNoRoomFor(old *Record) bool {
	at := old.place()
	laterTerms := map[event.Term]bool{}
	for _, span := range r.entry.Seen.All {
		if span.Term == at.Term && span.To >= at.Seq {
			return true
		}
		if span.Term > at.Term {
			laterTerms[span.Term] = true
		}
	}
	return at.Seq != 0 && len(laterTerms) >= event.SeenTerms
}

func (c *rearrivals) arrivals() (all history) {
	for _, one := range c.open {
		all = append(all, one.arrival)
	}
	return all
}

// arrivalsElsewhere gives the open claims, but for those of the ward that has the patient anyway.
func (w *passage) arrivalsElsewhere(j journey) history {
	last := w.changes.last()
	return slices.DeleteFunc(w.rearrivals.arrivals(), func(r *Record) bool {
		ward := r.Field("ward")
		return last == nil || last.Kind != KindDischarge && (SameWard(ward, j.now.Ward) || SameWard(ward, j.home.Ward))
	})
}

package clinic

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// A stay's second registration that admits the patient to another ward may be a transfer, a slip, or a return whose
// discharge was forgotten. Records cannot tell, so it is a claim on the patient until a change of place is written knowing it.

// rearrivals follows those registrations through a passage.
type rearrivals struct {
	open   []rearrival
	placed *record.Record // the last of the stay's records that named a ward
}

type rearrival struct {
	arrival *record.Record
	// disputed says that the patient had moved. Until then a registration gives the first place, and outside systems go by it.
	disputed bool
}

// noteRegistration takes one that is no change of place. The last change may be nil.
func (c *rearrivals) noteRegistration(k record.Knowledge, r, last *record.Record) {
	ward := r.Field("ward")
	if ward == "" || last != nil && (last.Kind == record.KindDischarge || !k.IsAbout(r, last.Band())) {
		return
	}
	placed := c.placed
	same := placed != nil && SameWard(ward, placed.Field("ward"))
	switch {
	case same && last != nil:
		c.settle(k, r)
	case last != nil && r.Admits() && !k.WroteAfter(last, r):
		c.open = append(record.Tail(c.open, record.LeastReach), rearrival{arrival: r, disputed: true})
	case last == nil && !same:
		c.open = nil
		if r.Admits() && placed != nil && k.IsAbout(r, placed.Band()) {
			c.open = []rearrival{{arrival: r}}
		}
		c.placed = r
	}
}

func (c *rearrivals) noteChange(k record.Knowledge, r *record.Record) {
	c.settle(k, r)
	if r.Field("ward") != "" {
		c.placed = r
	}
}

func (c *rearrivals) settle(k record.Knowledge, r *record.Record) {
	c.open = slices.DeleteFunc(c.open, func(one rearrival) bool {
		return hadNoRoomFor(r, one.arrival) || k.WroteAfter(r, one.arrival) || k.Outdates(r, one.arrival) || r.ByOutsider() && !one.disputed ||
			SameWard(r.Field("ward"), one.arrival.Field("ward"))
	})
}

// hadNoRoomFor reports whether a record is older than something that a write names of its term, or than all the
// terms that it can name. Earlier releases did not name such a registration, so the author is taken to have had it.
func hadNoRoomFor(r *record.Record, old *record.Record) bool {
	at := old.Entry.FirstStamp()
	laterTerms := map[event.Term]bool{}
	for _, span := range r.Entry.Seen.All {
		if span.Term == at.Term && span.To >= at.Seq {
			return true
		}
		if span.Term > at.Term {
			laterTerms[span.Term] = true
		}
	}
	return at.Seq != 0 && len(laterTerms) >= event.SeenTerms
}

func (c *rearrivals) arrivals() (all record.History) {
	for _, one := range c.open {
		all = append(all, one.arrival)
	}
	return all
}

// arrivalsElsewhere gives the open claims, but for those of the ward that has the patient anyway.
func (w *passage) arrivalsElsewhere(j journey) record.History {
	last := w.changes.Last()
	return slices.DeleteFunc(w.rearrivals.arrivals(), func(r *record.Record) bool {
		ward := r.Field("ward")
		return last == nil || last.Kind != record.KindDischarge && (SameWard(ward, j.now.Ward) || SameWard(ward, j.home.Ward))
	})
}

package record

import (
	"slices"

	"lifeboat/internal/model/event"
)

// Precedents are the records that some others are known to follow. They are kept as the last counter of each boot.
type Precedents map[event.ID]uint32

// Add takes in what a record names, and what its own boot wrote before it.
func (p Precedents) Add(r *Record) {
	p[r.ID.OfBoot()] = max(p[r.ID.OfBoot()], r.ID.Counter-1)
	for id := range r.Entry.Fields.Edges() {
		p[id.OfBoot()] = max(p[id.OfBoot()], id.Counter)
	}
}

// Has reports whether a record is among them.
func (p Precedents) Has(r *Record) bool { return r.ID.Counter <= p[r.ID.OfBoot()] }

// Precedents gives all that a history's last record follows by way of edges. With no server a write names only the latest
// records that its author was shown, and those name the rest.
func (h History) Precedents() Precedents {
	p := Precedents{}
	for _, r := range slices.Backward(h) {
		if (r == h.Last() || p.Has(r)) && !r.ByOutsider() { // outside systems are all one author
			p.Add(r)
		}
	}
	return p
}

package server

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/event"
)

// Missing is every known gap, and where to look for it.
type Missing struct {
	Standing
	// Unnamed is the missing positions that no surviving index describes.
	Unnamed  []Range      `json:"unnamed"`
	Entities []EntityGaps `json:"entities"`
	Find     []Lead       `json:"find"` // the most promising first
}

// A Range is consecutive positions.
type Range struct {
	First      event.Position `json:"first"`
	Last       event.Position `json:"last"`
	Entries    int            `json:"entries"`
	WrittenOff bool           `json:"written_off"`
}

// EntityGaps is what one chart is known to lack. An entry of two entities is listed under both.
type EntityGaps struct {
	event.Entity
	Entries []Hole `json:"entries"`
}

// A Hole is an entry that an index names, and whose body is missing.
type Hole struct {
	Position   event.Position `json:"position"`
	ID         event.ID       `json:"id"`
	Author     string         `json:"author"`
	Kind       string         `json:"kind"`
	Time       time.Time      `json:"time"`
	WrittenOff bool           `json:"written_off,omitempty"`
}

// A Lead is a phone to go and find.
type Lead struct {
	Name        string    `json:"name"`
	Ward        string    `json:"ward"`
	LastContact time.Time `json:"last_contact,omitzero"`
	// Completes is how many charts it would complete, going by its last report or by what it wrote.
	Completes int `json:"completes"`
	// MayComplete is, for a phone that has not been heard, how many incomplete charts are its ward's.
	MayComplete int `json:"may_complete"`
	Wrote       int `json:"wrote"` // of the missing entries
}

// Missing lists the gaps.
func (s *Snapshot) Missing() (Missing, error) {
	m := Missing{Standing: s.standing, Unnamed: []Range{}, Entities: []EntityGaps{}}
	unnamed := s.extent.Minus(s.known)
	for _, span := range unnamed.Minus(s.writtenOff) {
		m.Unnamed = append(m.Unnamed, Range{span.First(), span.Last(), span.Len(), false})
	}
	for _, span := range unnamed.Intersect(s.writtenOff) {
		m.Unnamed = append(m.Unnamed, Range{span.First(), span.Last(), span.Len(), true})
	}
	places, wrote := map[event.Entity]int{}, map[event.PhoneID]int{}
	err := s.Holes(func(e *event.Entry) {
		wrote[e.ID.Phone]++
		hole := Hole{e.Position, e.ID, s.Author(e.ID), e.Kind, jsonTime(e.Time), s.writtenOff.Has(e.Position)}
		for _, entity := range e.Entities {
			if _, listed := places[entity]; !listed {
				places[entity], m.Entities = len(m.Entities), append(m.Entities, EntityGaps{Entity: entity})
			}
			m.Entities[places[entity]].Entries = append(m.Entities[places[entity]].Entries, hole)
		}
	})
	m.Find = s.leads(m.Entities, wrote, unnamed)
	return m, err
}

// jsonTime keeps the time of a phone with a wild clock within what RFC 3339 can say.
func jsonTime(ms int64) time.Time {
	const year10000 = 253402300800000
	return time.UnixMilli(min(max(ms, 0), year10000-1)).UTC()
}

func (s *Snapshot) leads(entities []EntityGaps, wrote map[event.PhoneID]int, unnamed event.Spans) []Lead {
	byWard := map[string]int{}
	for _, gaps := range entities {
		byWard[s.mainWard(gaps.Entries)]++
	}
	leads := []Lead{}
	for _, a := range s.absent {
		lead := Lead{Name: a.Label, Ward: a.Ward, LastContact: a.contact}
		if !a.heard {
			lead.MayComplete, lead.Wrote = byWard[a.Ward], wrote[a.Phone]
		}
		for _, gaps := range entities {
			lacks := func(h Hole) bool { return !a.whole.Has(h.Position) && (a.heard || h.ID.Phone != a.Phone) }
			if !slices.ContainsFunc(gaps.Entries, lacks) {
				lead.Completes++
			}
		}
		if !a.heard && !a.Revoked || lead.Completes > 0 || len(a.whole.Intersect(unnamed)) > 0 {
			leads = append(leads, lead)
		}
	}
	slices.SortFunc(leads, func(a, b Lead) int {
		return cmp.Or(b.Completes-a.Completes, b.MayComplete-a.MayComplete, b.Wrote-a.Wrote, cmp.Compare(a.Name, b.Name))
	})
	return leads
}

// mainWard is the ward whose phones wrote most of some entries.
func (s *Snapshot) mainWard(holes []Hole) (main string) {
	counts := map[string]int{}
	for _, h := range holes {
		ward := s.Ward(h.ID)
		if counts[ward]++; counts[ward] > counts[main] {
			main = ward
		}
	}
	return main
}

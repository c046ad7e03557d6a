package server

import (
	"math"
	"slices"
	"time"

	"lifeboat/internal/event"
)

const (
	// MostHolesListed bounds one answer. So many take about 300 MB as JSON.
	MostHolesListed = 2_000_000
	// holesSampled is how many of each chart's newest holes stand for the rest, when there are too many to list.
	holesSampled = 10
)

// A Listing chooses which holes to describe one by one. The charts, their counts and the leads cover every hole regardless.
type Listing struct {
	PerChart int            // the most of one chart, which are its newest
	Most     int            // the most in all
	From     event.Position // if set, asks for one part of a list that is too long for one answer
}

// Missing is every known gap, and where to look for it.
type Missing struct {
	Standing
	// Unnamed is the missing positions that no surviving index describes.
	Unnamed  []Range      `json:"unnamed"`
	Entities []EntityGaps `json:"entities"`
	Find     []Lead       `json:"find"` // the most promising first
	// Next is set if there are too many holes for one answer. A listing from there gives the next part.
	Next event.Position `json:"next,omitzero"`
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
	Missing int    `json:"missing"` // how many holes it has, listed or not
	InCare  bool   `json:"in_care"` // left to the caller, since the server knows no medicine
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

// Missing lists every hole, in memory that grows with their number.
func (s *Snapshot) Missing() (Missing, error) {
	return s.ListMissing(Listing{PerChart: math.MaxInt, Most: math.MaxInt})
}

// ListMissing names every chart that lacks anything, in one pass over the holes. It keeps only the holes that it lists.
func (s *Snapshot) ListMissing(l Listing) (Missing, error) {
	m := Missing{Standing: s.standing, Unnamed: []Range{}, Entities: []EntityGaps{}}
	unnamed := s.extent.Minus(s.known)
	for _, span := range unnamed.Minus(s.writtenOff) {
		m.Unnamed = append(m.Unnamed, Range{span.First(), span.Last(), span.Len(), false})
	}
	for _, span := range unnamed.Intersect(s.writtenOff) {
		m.Unnamed = append(m.Unnamed, Range{span.First(), span.Last(), span.Len(), true})
	}
	l.PerChart = max(l.PerChart, 0)
	sampled := l.From == event.Position{} && l.PerChart > holesSampled && s.countHoles() > l.Most
	if sampled {
		l.PerChart = holesSampled
		l.Most = math.MaxInt
	} else if l.From == (event.Position{}) {
		l.Most = math.MaxInt // either all of them fit, or only a few of each chart are wanted
	}
	places := map[event.Entity]int{}
	search := newSearch(s)
	taken := 0
	err := s.Holes(func(e *event.Entry) {
		wanted := !e.Position.Before(l.From)
		if wanted {
			taken++
		}
		if wanted && m.Next == (event.Position{}) && (sampled || taken > l.Most) {
			m.Next = e.Position
		}
		search.reach(e)
		for _, entity := range e.Entities {
			place, met := places[entity]
			if !met {
				place = len(m.Entities)
				places[entity] = place
				m.Entities = append(m.Entities, EntityGaps{Entity: entity, Entries: []Hole{}})
			}
			search.lacks(place)
			m.Entities[place].Missing++
			if wanted && taken <= l.Most {
				m.Entities[place].keep(e, l.PerChart)
			}
		}
	})
	for i := range m.Entities {
		s.describe(&m.Entities[i], l.PerChart)
	}
	m.Find = search.leads(unnamed)
	return m, err
}

func (s *Snapshot) countHoles() (n int) {
	for _, page := range s.Pages() {
		n += page.Known.Len() - page.Held.Len()
	}
	return n
}

// keep adds a hole. It drops the old ones in batches, so it may leave up to twice the most.
func (g *EntityGaps) keep(e *event.Entry, most int) {
	if old := len(g.Entries) - most; old >= most {
		g.Entries = g.Entries[:copy(g.Entries, g.Entries[old:])]
	}
	g.Entries = append(g.Entries, Hole{Position: e.Position, ID: e.ID, Kind: e.Kind, Time: jsonTime(e.Time)})
}

// describe cuts a chart's holes down to the newest, and adds what is too slow to look up for all.
func (s *Snapshot) describe(g *EntityGaps, most int) {
	g.Entries = slices.Delete(g.Entries, 0, max(len(g.Entries)-most, 0))
	for i := range g.Entries {
		hole := &g.Entries[i]
		hole.Author = s.Author(hole.ID)
		hole.WrittenOff = s.writtenOff.Has(hole.Position)
	}
}

// jsonTime keeps the time of a phone with a wild clock within what RFC 3339 can say.
func jsonTime(ms int64) time.Time {
	const year10000 = 253402300800000
	return time.UnixMilli(min(max(ms, 0), year10000-1)).UTC()
}

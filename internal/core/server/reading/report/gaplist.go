package report

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"lifeboat/internal/model/event"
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

// A GapList is Missing in a fraction of the memory. It describes its holes only as they are asked for.
type GapList struct {
	// Head lacks its Entities.
	Head Missing

	snapshot *Snapshot
	charts   []chartGaps // in order of their first holes
	kinds    []string
}

// chartGaps is what one chart lacks. Once it has all the holes that it may list, each new one replaces the oldest.
type chartGaps struct {
	entity  event.Entity
	first   event.Position
	missing int
	unnamed int // of those
	holes   []briefHole
	oldest  int    // its place in holes
	kinds   uint64 // the kinds of all its holes, each as its kindBit
}

// A briefHole is a Hole in 40 bytes, with no pointer for the collector to follow.
type briefHole struct {
	term    event.Term
	boot    uint64
	time    int64
	seq     uint32
	phone   event.PhoneID
	counter uint32
	kind    uint32 // its place in the list's
}

// A selection is the holes that a listing comes to.
type selection struct {
	perChart int
	from     event.Position
	until    event.Position // the first that is beyond it; zero if none is
	next     event.Position
}

func (s *Snapshot) selectHoles(l Listing) selection {
	chosen := selection{perChart: max(l.PerChart, 0), from: l.From}
	switch {
	case l.From != event.Position{}:
		chosen.until = s.holeAfter(l.From, l.Most)
		chosen.next = chosen.until
	case l.PerChart > holesSampled && s.countHoles() > l.Most:
		chosen.perChart = holesSampled
		chosen.next = s.holeAfter(event.Position{}, 0)
	}
	return chosen
}

func (s *Snapshot) countHoles() (n int) {
	for _, page := range s.Pages() {
		n += page.Known.Len() - page.Held.Len()
	}
	return n
}

// holeAfter skips so many holes from a position on, and gives the next. It is zero if there is none.
func (s *Snapshot) holeAfter(from event.Position, skip int) event.Position {
	for _, page := range s.Pages() {
		if page.Bounds.Last().Before(from) {
			continue
		}
		for _, span := range page.Known.Minus(page.Held) {
			if span.Term == from.Term {
				span.From = max(span.From, from.Seq)
			}
			if !span.Valid() {
				continue
			}
			if skip < span.Len() {
				return event.Position{Term: span.Term, Seq: span.From + uint32(skip)}
			}
			skip -= span.Len()
		}
	}
	return event.Position{}
}

// ListingWeight is about the most memory that a listing takes.
func (s *Snapshot) ListingWeight(l Listing) int64 {
	const perHole, perChart = 60, 400 // a hole's with the slack of a growing list
	holes := s.countHoles()
	charts := min(holes, s.MostCharts())
	listed := min(holes, charts*min(s.selectHoles(l).perChart, holes))
	if l.From != (event.Position{}) {
		listed = min(listed, l.Most)
	}
	return int64(listed)*perHole + int64(charts+s.guide.CountAbsences())*perChart
}

// ListGaps names every chart that lacks anything, in one pass over the holes. It keeps only the holes that it lists.
func (s *Snapshot) ListGaps(l Listing) (*GapList, error) {
	chosen := s.selectHoles(l)
	list := &GapList{snapshot: s}
	search := newSearch(s)
	places := map[event.Entity]int32{} // of each chart in the list, from 1
	var kinds kindNumbers
	err := s.HolesByChart(func(chart event.Entity, e *event.Entry) {
		if places[chart] == 0 {
			list.charts = append(list.charts, chartGaps{entity: chart, first: e.Position})
			places[chart] = int32(len(list.charts))
		}
		place := int(places[chart] - 1)
		gaps := &list.charts[place]
		gaps.missing++
		kind := kinds.of(e.Kind)
		gaps.kinds |= kindBit(int(kind))
		search.lacks(place, e, len(e.Entities) == 1 || e.Entities[0] == gaps.entity)
		if chosen.has(e.Position) {
			gaps.keep(briefHole{e.Position.Term, e.ID.Boot, e.Time, e.Position.Seq, e.ID.Phone, e.ID.Counter, kind}, chosen.perChart)
		}
	})
	list.kinds = kinds.names
	list.addAbsences(search)
	slices.SortFunc(list.charts, func(a, b chartGaps) int {
		return cmp.Or(a.first.Compare(b.first), cmp.Compare(a.entity.Type, b.entity.Type), cmp.Compare(a.entity.Key, b.entity.Key))
	})
	unnamed := s.extent.Minus(s.known)
	list.Head = Missing{Standing: s.standing, Unnamed: s.ranges(unnamed), Find: search.leads(unnamed), Next: chosen.next}
	list.Head.Uncounted = unnamed.Minus(s.Counted()).Len()
	list.Head.Unproved = s.guide.Unproved().Len()
	if err == nil {
		list.Head.Named, err = s.namedGaps()
	}
	return list, err
}

// addAbsences adds what the directory's counts show to be lacking where there is no index.
func (l *GapList) addAbsences(search *search) {
	if l.snapshot.guide.CountAbsences() == 0 {
		return
	}
	places := make(map[event.Entity]int, len(l.charts))
	for i := range l.charts {
		places[l.charts[i].entity] = i
	}
	for absence := range l.snapshot.guide.Absences() {
		first := absence.Among[0].First()
		place, met := places[absence.Entity]
		if !met {
			place = len(l.charts)
			places[absence.Entity] = place
			l.charts = append(l.charts, chartGaps{entity: absence.Entity, first: first})
		}
		gaps := &l.charts[place]
		gaps.missing += absence.Entries
		gaps.unnamed += absence.Entries
		if first.Before(gaps.first) {
			gaps.first = first
		}
		search.lacksAmong(place, absence.Among)
	}
}

func (c selection) has(at event.Position) bool {
	return c.perChart > 0 && !at.Before(c.from) && (c.until == event.Position{} || at.Before(c.until))
}

// kindNumbers numbers kinds as they are met. The zero value is ready to use.
type kindNumbers struct {
	names   []string
	numbers map[string]uint32
}

func (k *kindNumbers) of(kind string) uint32 {
	number, met := k.numbers[kind]
	if !met {
		if k.numbers == nil {
			k.numbers = map[string]uint32{}
		}
		number = uint32(len(k.names))
		k.numbers[kind] = number
		k.names = append(k.names, kind)
	}
	return number
}

func (g *chartGaps) keep(hole briefHole, most int) {
	if len(g.holes) < most {
		g.holes = append(g.holes, hole)
		return
	}
	g.holes[g.oldest] = hole
	g.oldest++
	if g.oldest == most {
		g.oldest = 0
	}
}

// Charts is how many charts lack anything.
func (l *GapList) Charts() int { return len(l.charts) }

// Chart gives one of them, without its Entries, and those one by one.
func (l *GapList) Chart(i int) (EntityGaps, iter.Seq[Hole]) {
	g := &l.charts[i]
	return EntityGaps{Entity: g.entity, Missing: g.missing, Unnamed: g.unnamed, Entries: []Hole{}}, func(yield func(Hole) bool) {
		for n := range g.holes {
			if !yield(l.describe(g.holes[(g.oldest+n)%len(g.holes)])) {
				return
			}
		}
	}
}

// kindBit stands for a kind in a set of them. A site has about twenty kinds. Any after the 63rd share one bit.
func kindBit(place int) uint64 { return 1 << min(place, 63) }

// MayLack reports whether one of the charts may lack an entry of any of some kinds. An entry that no index names may be
// of any kind, and one that is in no chart's count may be any chart's.
func (l *GapList) MayLack(i int, kinds []string) bool {
	g := &l.charts[i]
	return g.unnamed > 0 || l.Head.Uncounted > 0 || l.Head.Unproved > 0 || slices.ContainsFunc(kinds, func(kind string) bool {
		place := slices.Index(l.kinds, kind)
		return place >= 0 && g.kinds&kindBit(place) != 0
	})
}

func (l *GapList) describe(brief briefHole) Hole {
	hole := Hole{
		Position: event.Position{Term: brief.term, Seq: brief.seq}, ID: event.ID{Phone: brief.phone, Boot: brief.boot, Counter: brief.counter},
		Kind: l.kinds[brief.kind], Time: jsonTime(brief.time),
	}
	hole.Author = l.snapshot.Author(hole.ID)
	hole.WrittenOff = l.snapshot.writtenOff.Has(hole.Position)
	return hole
}

// jsonTime keeps the time of a phone with a wild clock within what RFC 3339 can say.
func jsonTime(ms int64) time.Time {
	const year10000 = 253402300800000
	return time.UnixMilli(min(max(ms, 0), year10000-1)).UTC()
}

// Missing describes the whole list at once.
func (l *GapList) Missing() Missing {
	m := l.Head
	m.Entities = make([]EntityGaps, l.Charts())
	for i := range m.Entities {
		chart, holes := l.Chart(i)
		chart.Entries = slices.AppendSeq(chart.Entries, holes)
		m.Entities[i] = chart
	}
	return m
}

// Missing lists every hole, in memory that grows with their number.
func (s *Snapshot) Missing() (Missing, error) {
	list, err := s.ListGaps(Listing{PerChart: math.MaxInt, Most: math.MaxInt})
	return list.Missing(), err
}

package order

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"lifeboat/internal/model/event"
)

// never is later than every position.
var never = event.Position{Term: math.MaxUint64}

// exceptions is one phone's share of an Order.
type exceptions struct {
	moves  map[event.Position]event.Place
	loose  []looseLine
	forked bool
	// beginnings has the term of each boot that begins a disk, in order, if there are several.
	beginnings []event.Term
}

func (x exceptions) equal(y exceptions) bool {
	return maps.Equal(x.moves, y.moves) && slices.EqualFunc(x.loose, y.loose, looseLine.equal) &&
		x.forked == y.forked && slices.Equal(x.beginnings, y.beginnings)
}

// A line is a boot that is linked to no known one, with all the boots that are linked after it. A phone whose links are
// all known has one line.
type line struct {
	boots []*boot
	last  event.Position // among its events' earliest stamps
}

// exceptionsOf walks each line of a phone's boots from its newest event back, carrying the earliest place met so far.
// An event listed after that has to move.
func exceptionsOf(boots []*boot, placements Placements, ceilings map[event.Position]event.Place) exceptions {
	w := walk{children: map[event.ID][]*boot{}, moves: map[event.Position]event.Place{}, placements: placements, ceilings: ceilings}
	known := map[event.ID]bool{}
	for _, b := range boots {
		known[b.id] = true
		b.tip = false
		w.children[b.after.OfBoot()] = append(w.children[b.after.OfBoot()], b)
	}
	var lines []*line
	for _, b := range boots {
		if !known[b.after.OfBoot()] {
			w.line = &line{}
			w.earliest(b, 0)
			lines = append(lines, w.line)
		}
	}
	slices.SortFunc(lines, func(a, b *line) int { return b.last.Compare(a.last) })
	if len(lines) > 0 { // forged links can make a ring
		for _, b := range lines[0].boots {
			b.tip = len(w.children[b.id]) == 0
			b.latest = lines[0].last
		}
	}
	return exceptions{moves: w.moves, loose: looseAmong(lines), forked: forks(boots, w.children), beginnings: beginnings(boots)}
}

// forks reports whether a phone's events go on from one point in two ways, as they do not on one sound disk.
func forks(boots []*boot, children map[event.ID][]*boot) bool {
	for _, b := range boots {
		if next := children[b.id]; len(next) > 1 || len(next) == 1 && next[0].after.Counter < b.highest {
			return true
		}
	}
	return false
}

func beginnings(boots []*boot) (terms []event.Term) {
	for _, b := range boots {
		if b.beginsDisk() && !b.unlinked {
			terms = append(terms, b.first(1).Term)
		}
	}
	if len(terms) < 2 {
		return nil
	}
	slices.Sort(terms)
	return terms
}

// A walk is what exceptionsOf has found so far.
type walk struct {
	children map[event.ID][]*boot
	moves    map[event.Position]event.Place
	line     *line

	placements Placements
	ceilings   map[event.Position]event.Place // see lostlinks.go
}

func (w *walk) reach(at event.Position) {
	if w.line.last.Before(at) {
		w.line.last = at
	}
}

// earliest is the earliest place in a boot or in any that follow from it.
func (w *walk) earliest(b *boot, depth uint64) event.Place {
	w.line.boots = append(w.line.boots, b)
	children := w.children[b.id]
	slices.SortFunc(children, func(a, b *boot) int { return cmp.Compare(b.after.Counter, a.after.Counter) })
	floor := event.PlaceAt(never)
	follow := func(counter uint32) {
		for ; len(children) > 0 && children[0].after.Counter >= counter; children = children[1:] {
			floor = earlier(floor, w.earliest(children[0], depth+1))
		}
	}
	for n := range slices.Backward(b.stretches) {
		s := &b.stretches[n]
		follow(s.To)
		// Nearly always, no boot follows from the middle of a stretch, and nothing in it has to move.
		if (len(children) == 0 || children[0].after.Counter < s.From) && !b.placed && s.Span.Last().Before(floor.Position) {
			w.reach(s.Span.Last())
			floor = event.PlaceAt(s.Span.First())
			continue
		}
		for i, seq := range slices.Backward(b.seqsOf(s)) {
			at := event.Position{Term: s.Span.Term, Seq: seq}
			place := w.placements.Place(at)
			w.reach(place.Position)
			counter := s.From + uint32(i)
			follow(counter)
			if ceiling, has := w.ceilings[at]; has {
				floor = earlier(floor, ceiling)
			}
			if place.Compare(floor) < 0 {
				floor = place
			} else {
				w.moves[at] = event.Place{Position: floor.Position, Ahead: floor.Ahead, Rank: depth<<32 | uint64(counter)}
			}
		}
	}
	follow(0)
	return floor
}

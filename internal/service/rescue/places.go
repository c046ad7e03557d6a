package rescue

import (
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/model/event"
)

// places remembers where an import has put each event, so that what an author had seen can be restated in the new
// site's positions.
type places struct {
	stretches []stretch
	trails    trails
	anyTwice  bool // some line's event had a second stamp
}

// A stretch is ascending old positions that were given consecutive new ones.
type stretch struct {
	old   []event.Position
	first event.Position
}

// everything is what an author is taken to have seen if the export does not say: every line before its own.
var everything = [][2]event.Position{{{}, {Term: 1<<64 - 1, Seq: event.MaxSeq}}}

// follow records where a line has been put.
func (p *places) follow(line Line, now event.Position) {
	p.note(line.Position, now)
	p.trailOf(line).add(clinic.KindOf(line.Kind), mark{now: now, stretch: len(p.stretches) - 1, again: line.again})
	p.anyTwice = p.anyTwice || len(line.again) > 0
}

func (p *places) trailOf(line Line) *trail {
	if p.trails == nil {
		p.trails = trails{}
	}
	return p.trails.of(line.Entities)
}

// note records that the event at an old position now has a new one.
func (p *places) note(old, now event.Position) {
	if n := len(p.stretches); n > 0 {
		s := &p.stretches[n-1]
		if s.old[len(s.old)-1].Before(old) && now == (event.Position{Term: s.first.Term, Seq: s.first.Seq + uint32(len(s.old))}) {
			s.old = append(s.old, old)
			return
		}
	}
	p.stretches = append(p.stretches, stretch{[]event.Position{old}, now})
}

// restate gives what a line's author had seen, in this site's positions. A range in one of the site's own terms
// means here what it meant to the author, whether or not the file has its events.
//
// An event has room for only so many spans, and gaps in the file or live writes may cut a range into more. The spans
// with the latest records of the line's own chart are then kept. To claim too little can only raise a needless conflict.
func (p *places) restate(line Line, ranges [][2]event.Position, own func(event.Term) bool) (now event.Spans) {
	keep := func(span event.Span) {
		if with := now.Union(event.Spans{span}); len(with) <= event.MaxSeenSpans {
			now = with
		}
	}
	for _, r := range ranges {
		if span := (event.Span{Term: r[0].Term, From: r[0].Seq, To: r[1].Seq}); r[0].Term == r[1].Term && span.Valid() && own(span.Term) {
			keep(span)
		}
	}
	if p.anyTwice {
		for _, m := range p.trailOf(line).latestFirst() {
			if m.seenAgainIn(ranges) {
				keep(m.now.Span())
			}
		}
	}
	newest := p.translate(ranges)
	if len(now)+len(newest) > event.MaxSeenSpans {
		for _, m := range p.trailOf(line).latestFirst() {
			for _, span := range p.stretches[m.stretch].translate(ranges) {
				if (event.Spans{span}).Has(m.now) {
					keep(span)
				}
			}
		}
	}
	for _, span := range slices.Backward(newest) {
		keep(span)
	}
	return now
}

// translate turns ranges of old positions into new spans, the newest first. It stops once they are more than an event may have.
func (p *places) translate(ranges [][2]event.Position) (now event.Spans) {
	for _, s := range slices.Backward(p.stretches) {
		if len(ranges) == 0 || len(now) > event.MaxSeenSpans {
			break
		}
		now = now.Union(s.translate(ranges))
	}
	return now
}

func (s stretch) translate(ranges [][2]event.Position) (now event.Spans) {
	for _, r := range ranges {
		from, _ := slices.BinarySearchFunc(s.old, r[0], event.Position.Compare)
		to, found := slices.BinarySearchFunc(s.old, r[1], event.Position.Compare)
		if found {
			to++
		}
		if from < to {
			now = now.Union(event.Spans{{Term: s.first.Term, From: s.first.Seq + uint32(from), To: s.first.Seq + uint32(to-1)}})
		}
	}
	return now
}

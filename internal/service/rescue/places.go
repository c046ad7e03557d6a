package rescue

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/moved"
)

// places remembers where an import has put each event, so that what an author had seen can be restated in the new
// site's positions.
type places struct {
	stretches moved.Stretches
	returns   moved.Stretches // likewise, by where their site had put the lines that it took in again over a lost page
	trails    trails
	anyTwice  bool // some line's event had a second stamp
	// reviewed is the terms of the lines that are for review. Those have no new positions until they are accepted.
	reviewed map[event.Term]bool
}

// everything is what an author is taken to have seen if the export does not say: every line before its own.
var everything = [][2]event.Position{{{}, {Term: 1<<64 - 1, Seq: event.MaxSeq}}}

// followReturn records where a line has been put, under the position that it had been given over a lost page, if any.
func (p *places) followReturn(line Line, now event.Position) {
	if line.returnedAt.Seq != 0 {
		p.returns.Note(line.returnedAt, now)
	}
}

// follow records where a line has been put, under its first position. It comes after followReturn.
func (p *places) follow(line Line, now event.Position) {
	p.stretches.Note(line.Position, now)
	m := mark{now: now, stretch: len(p.stretches) - 1, again: line.again}
	if line.returnedAt.Seq != 0 {
		m.returns = len(p.returns)
	}
	p.trailOf(line).add(record.KindOf(line.Kind), m)
	p.anyTwice = p.anyTwice || len(line.again) > 0
}

// hold records that a line has been held for review.
func (p *places) hold(line Line) {
	if p.reviewed == nil {
		p.reviewed = map[event.Term]bool{}
	}
	p.reviewed[line.Position.Term] = true
}

func (p *places) trailOf(line Line) *trail {
	if p.trails == nil {
		p.trails = trails{}
	}
	return p.trails.of(line.Entities)
}

// restate gives what a line's author had seen, in this site's positions. A range in one of the site's own terms
// means here what it meant to the author, whether or not the file has its events. A line for review also keeps the ranges
// that may have others like it, which its acceptance restates.
//
// An event has room for only so many spans, and gaps in the file or live writes may cut a range into more. The spans
// with the latest records of the line's own chart are then kept. To claim too little can only raise a needless conflict.
func (p *places) restate(line Line, ranges [][2]event.Position, own func(event.Term) bool) (now event.Spans) {
	for _, r := range ranges {
		span := event.Span{Term: r[0].Term, From: r[0].Seq, To: r[1].Seq}
		if r[0].Term == r[1].Term && span.Valid() && (own(span.Term) || line.ForReview && p.reviewed[span.Term]) {
			now = moved.WithRoom(now, span)
		}
	}
	if p.anyTwice {
		for _, m := range p.trailOf(line).latestFirst() {
			if m.seenAgainIn(ranges) {
				now = moved.WithRoom(now, m.now.Span())
			}
		}
	}
	newest := p.stretches.Translate(ranges).Union(p.returns.Translate(ranges))
	if len(now)+len(newest) > event.MaxSeenSpans {
		for _, m := range p.trailOf(line).latestFirst() {
			around := p.stretches[m.stretch].Translate(ranges)
			if m.returns > 0 {
				around = around.Union(p.returns[m.returns-1].Translate(ranges))
			}
			for _, span := range around {
				if (event.Spans{span}).Has(m.now) {
					now = moved.WithRoom(now, span)
				}
			}
		}
	}
	return moved.WithRoom(now, newest...)
}

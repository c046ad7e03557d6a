package event

import "slices"

// SeenTerms is how many terms every write names, if its author knows so many: the newest.
const SeenTerms = 8

// Seen is what an author held of an event's entities when it wrote. It may claim too little, never too much.
// An author's own earlier events are always taken as seen.
//
// An outside system is shown nothing. In its event, Essential is how far its server knew each term to have come.
// If release 0.6.0 accepted it from review, All is the void position that it had had.
type Seen struct {
	All       Spans // it held every entry of those entities at these positions
	Essential Spans // and, at these further positions, every entry of an essential kind
}

// reaches reports whether a position, or a later one of its term, is among them.
func (s Seen) reaches(at Position) bool {
	onward := Span{Term: at.Term, From: at.Seq, To: MaxSeq}
	return s.All.Overlaps(onward) || s.Essential.Overlaps(onward)
}

// Last is the latest position among them, or zero.
func (s Seen) Last() (last Position) {
	for _, set := range [...]Spans{s.All, s.Essential} {
		if len(set) > 0 && last.Before(set[len(set)-1].Last()) {
			last = set[len(set)-1].Last()
		}
	}
	return last
}

func (s Seen) has(at Position) bool { return s.All.Has(at) || s.Essential.Has(at) }

// Outdistances reports whether a term is too old for its absence to mean that the author had not heard of it.
func (s Seen) Outdistances(term Term) bool {
	newer := func(set Spans) (terms int) {
		for i, span := range set {
			if span.Term > term && (i == 0 || span.Term != set[i-1].Term) {
				terms++
			}
		}
		return terms
	}
	return max(newer(s.All), newer(s.Essential)) >= SeenTerms
}

// Saw reports whether the author of e held other when it wrote e: other is its own earlier write, or e names it by id
// or by any of its stamps. They must share an entity.
func (e *Event) Saw(other *Entry) bool {
	if e.ID.Phone == other.ID.Phone && e.ID.Boot == other.ID.Boot {
		return other.ID.Counter < e.ID.Counter
	}
	return e.Fields.HasEdgeTo(other.ID) || other.hasStamp(func(at Position) bool {
		return e.Seen.All.Has(at) || other.Essential && e.ID.Phone != 0 && e.Seen.Essential.Has(at)
	})
}

// Postdates reports whether other is known, with no clock, to have existed before e was written.
func (e *Entry) Postdates(other *Entry) bool {
	if e.Fields.HasEdgeTo(other.ID) {
		return true
	}
	if e.ID.Phone != 0 {
		return other.wasAt(e.Seen.reaches)
	}
	// An outside write names every position that its server knew of, so one that it leaves out was not known.
	return other.wasAt(e.Seen.has) && !slices.ContainsFunc(e.SeenAgain, func(s Seen) bool { return !other.wasAt(s.has) })
}

// wasAt reports whether any position that the event has held matches, including one that VoidStamp gives.
func (e *Entry) wasAt(such func(Position) bool) bool {
	void, had := e.VoidStamp()
	return e.hasStamp(such) || had && such(void)
}

// VoidStamp is where a revoked server had stamped an outside write, if release 0.6.0 accepted that from review.
func (e *Event) VoidStamp() (at Position, had bool) {
	if e.ID.Phone != 0 || len(e.Seen.All) != 1 || len(e.Seen.Essential) == 0 {
		return at, false
	}
	at = e.Seen.All[0].First()
	return at, at == e.Seen.Essential[len(e.Seen.Essential)-1].Last()
}

// hasStamp reports whether the entry's position matches, or one of its later stamps or former positions.
func (e *Entry) hasStamp(such func(Position) bool) bool {
	return such(e.Position) || slices.ContainsFunc(e.Again, such) || slices.ContainsFunc(e.FormerPositions(), such)
}

package roster

import "lifeboat/internal/event"

// A Link names the records that a server held when it wrote another, less those that earlier links name.
// A roster that has lost part of its past is thereby known to have lost it.
type Link struct {
	_       struct{} `cbor:",toarray"`
	Records Vector
}

// A Founding closes the list of the phones that joined with no witnesses. Every later enrolment is done only when
// other phones hold it. The site's first server writes one with the first record, and an operator may on their own word.
type Founding struct {
	_ struct{} `cbor:",toarray"`
	// Confirmed is set if it is the operator's word.
	Confirmed bool
	// Lost is the records that links name and that the operator has stopped waiting for.
	Lost Vector
}

// lineage is what a roster knows of its own past.
type lineage struct {
	founded  bool
	cited    Vector      // by links
	excused  Vector      // by the operator
	unlinked event.Spans // every position of the terms that were opened before links existed
}

func (l *lineage) apply(at event.Position, c Change) {
	if c.Follows != nil {
		l.cited = l.cited.Union(c.Follows.Records.FromStart())
	} else if c.Open != nil {
		l.unlinked = append(l.unlinked, event.Span{Term: at.Term, From: 1, To: event.MaxSeq})
	}
	if c.Founding != nil {
		l.founded = true
		l.excused = l.excused.Union(c.Founding.Lost)
	}
}

// Founded reports whether the roster reaches the site's Founding, given the positions that are known to be stamped.
// Servers before 0.4.0 wrote none, and asked for witnesses from their first stamp on, so that stands for it.
func (r *Roster) Founded(stamped event.Spans) bool {
	return r.founded || len(r.unlinked.Intersect(stamped)) > 0
}

// Lacking is the records that are known to exist and are not held: those that are awaited, and those that the
// operator has given up.
func (r *Roster) Lacking() (awaited, excused Vector) {
	lacking := r.cited.Minus(r.Vector())
	return lacking.Minus(r.excused), lacking.Intersect(r.excused)
}

// ByFirstServer reports whether the server that opened the site's first term stamped any of some positions.
func (r *Roster) ByFirstServer(stamped event.Spans) bool {
	for _, span := range stamped {
		if key, opened := r.ServerOf(span.Term); opened && key == r.logs[r.terms[0]].server {
			return true
		}
	}
	return false
}

// Witnesses is how many phones must hold a record for it to be safe, at a site with so many left to hold it.
func Witnesses(phones int) int { return min(event.SafeCopies, phones) }

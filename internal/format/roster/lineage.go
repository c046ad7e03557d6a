package roster

import (
	"sort"

	"lifeboat/internal/model/event"
)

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
	founded bool
	small   bool
	begun   event.Position // the first record that says either
	cited   Vector         // by links
	excused Vector         // by the operator
	unheard map[event.Term][]event.Term
	oldEnds
	holdings  holdings
	ignorance map[event.Term][]event.Unheard // what Unheard gives; nil if that must be worked out again
	unlinked  event.Spans                    // every position of the terms that were opened before links existed
}

func (l *lineage) apply(at event.Position, c Change) {
	if c.Follows != nil {
		l.cite(c.Follows.Records.FromStart())
	} else if c.Open != nil {
		l.unlinked = append(l.unlinked, event.Span{Term: at.Term, From: 1, To: event.MaxSeq})
	}
	if c.Open != nil {
		l.holdings.note(at.Term, c.Held)
	}
	if (c.BeganSmall || c.Founding != nil) && l.begun == (event.Position{}) {
		l.begun = at
	}
	l.small = l.small || c.BeganSmall
	if c.Founding != nil {
		l.founded = true
		l.excused = l.excused.Union(c.Founding.Lost)
	}
}

// cite adds to the records that links name. A link seldom names an old term, so the earlier ones are not copied.
func (l *lineage) cite(more Vector) {
	if len(more) == 0 {
		return
	}
	earlier := sort.Search(len(l.cited), func(i int) bool { return l.cited[i].Term >= more[0].Term })
	l.cited = append(l.cited[:earlier], l.cited[earlier:].Union(more)...)
}

// Founded reports whether the roster reaches the site's Founding, given the positions that are known to be stamped.
// Servers before 0.4.0 wrote none, and asked for witnesses from their first stamp and third phone on, so those stand for it.
func (r *Roster) Founded(stamped event.Spans) bool {
	return r.founded || r.Size() >= event.SafeCopies && len(r.unlinked.Intersect(stamped)) > 0
}

// Lacking is the records that are known to exist and are not held: those that are awaited, and those that the
// operator has given up.
func (r *Roster) Lacking() (awaited, excused Vector) {
	lacking := r.cited.Minus(r.Vector())
	return lacking.Minus(r.excused), lacking.Intersect(r.excused)
}

// Small reports whether the site began its work with one or two phones, and its first server is not known to have
// enrolled more. Such a site may work for ever with no Founding.
func (r *Roster) Small(stamped event.Spans) bool {
	early := 0
	for _, m := range r.members {
		if m.Early && m.Line == m.Phone {
			early++
		}
	}
	return len(r.members) > 0 && early < event.SafeCopies && (r.small || len(r.unlinked.Intersect(stamped)) > 0)
}

// BeganSmall reports whether the roster has that note.
func (r *Roster) BeganSmall() bool { return r.small }

// Witnesses is how many phones must hold a record for it to be safe: three, or all that a smaller site has left.
// A roster that is not proven complete may only seem small, so it gets no such allowance.
func Witnesses(phones int, proven bool) int {
	if !proven {
		return event.SafeCopies
	}
	return min(event.SafeCopies, phones)
}

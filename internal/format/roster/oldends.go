package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A write says how far its author knew only the newest event.SeenTerms terms to have come. An older one is nearly always over,
// but its server may still be leading somewhere out of reach. So the roster notes where each term ended as it nears that age.
// Whatever that term turns out to have beyond there was unknown to every server in between.

// oldAfter is how many later terms make one old. It is early, so that the note is there before any write needs it.
const oldAfter = event.SeenTerms - 2

// OldEnds says how far some old terms are known to have come.
type OldEnds struct {
	_    struct{} `cbor:",toarray"`
	Ends []OldEnd
	// Stamped is how many entries the record's own term had by then.
	Stamped uint32
}

// An OldEnd is one term's last known sequence number, which is zero if it has no entry.
type OldEnd struct {
	_    struct{} `cbor:",toarray"`
	Term event.Term
	Seq  uint32
}

// oldEnds is what a roster has of those.
type oldEnds struct {
	ends     map[event.Term]notedEnd
	lateEnds []lateEnd
}

type notedEnd struct {
	seq   uint32
	since event.Term // the one whose log first noted it
}

// A lateEnd is positions that no server knew of from one term until part of the way through another.
type lateEnd struct {
	event.Unheard
	since, learnedIn event.Term
}

// UnnotedEnds gives the old terms that have no note, or that have come further in an extent than theirs says.
func (r *Roster) UnnotedEnds(extent event.Spans) (ends []OldEnd) {
	for _, term := range r.terms[:max(0, len(r.terms)-oldAfter)] {
		end := OldEnd{Term: term}
		if spans := extent.OfTerm(term); len(spans) > 0 {
			end.Seq = spans[len(spans)-1].To
		}
		if noted, has := r.ends[term]; !has || end.Seq > noted.seq {
			ends = append(ends, end)
		}
	}
	return ends
}

func (r *Roster) noteOldEnds(in event.Term, record *OldEnds) {
	if r.ends == nil {
		r.ends = map[event.Term]notedEnd{}
	}
	for _, end := range record.Ends {
		switch noted, has := r.ends[end.Term]; {
		case !has:
			r.ends[end.Term] = notedEnd{end.Seq, in}
		case end.Seq > noted.seq:
			late := event.Span{Term: end.Term, From: noted.seq + 1, To: end.Seq}
			r.lateEnds = append(r.lateEnds, lateEnd{event.Unheard{Of: late, Until: record.Stamped}, noted.since, in})
			r.ends[end.Term] = notedEnd{end.Seq, noted.since}
			r.ignorance = nil
		}
	}
}

func (r *Roster) addLateEnds(unheard map[event.Term][]event.Unheard) {
	for _, late := range r.lateEnds {
		first, _ := slices.BinarySearch(r.terms, late.since)
		for _, term := range r.terms[first:] {
			switch {
			case term == late.learnedIn:
				unheard[term] = append(unheard[term], late.Unheard)
			case term < late.learnedIn || slices.Contains(r.unheard[term], late.learnedIn):
				unheard[term] = append(unheard[term], event.Unheard{Of: late.Of, Until: event.MaxSeq})
			}
		}
	}
}

package roster

import (
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// Unheard gives, for each term, what its server did not know of lower ones: the terms that it had not heard of when it opened
// that, and what far older ones turned out to have. A term from before links existed is taken to have heard of all. The map never changes.
func (r *Roster) Unheard() map[event.Term][]event.Unheard {
	if r.ignorance == nil {
		r.ignorance = map[event.Term][]event.Unheard{}
		for term, lower := range r.unheard {
			for _, other := range lower {
				r.ignorance[term] = append(r.ignorance[term], event.UnheardTerm(other))
			}
		}
		r.addLateEnds(r.ignorance)
	}
	return r.ignorance
}

// noteHeard follows a link in a term's log. A server that held a term also held all that this term's own links name.
func (r *Roster) noteHeard(term event.Term, c Change) {
	if c.OldEnds != nil {
		r.noteOldEnds(term, c.OldEnds)
	}
	if c.Follows == nil {
		return
	}
	r.ignorance = nil
	unheard := slices.Clone(r.unheard[term])
	if c.Open != nil {
		unheard = r.beyondNewest(c.Follows.Records, term)
	}
	for _, held := range c.Follows.Records {
		if held.Term < term {
			unheard = slices.DeleteFunc(unheard, func(lower event.Term) bool {
				return lower <= held.Term && !slices.Contains(r.unheard[held.Term], lower)
			})
		}
	}
	if slices.Equal(unheard, r.unheard[term]) {
		return
	}
	all := map[event.Term][]event.Term{}
	maps.Copy(all, r.unheard)
	all[term] = unheard
	r.unheard = all
}

// beyondNewest is the terms below one that the newest of some held terms does not account for.
func (r *Roster) beyondNewest(held Vector, below event.Term) []event.Term {
	var newest event.Term
	for _, log := range held {
		if log.Term < below {
			newest = log.Term
		}
	}
	from, _ := slices.BinarySearch(r.terms, newest)
	to, _ := slices.BinarySearch(r.terms, below)
	return slices.Concat(r.unheard[newest], r.terms[from:to])
}

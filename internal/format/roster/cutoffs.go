package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A cutOff is a revocation of a server, or a change of kit, that is in force.
type cutOff struct {
	record  event.Position
	allowed event.Spans
	citedBy []event.Term // whose openings follow it; one from before links existed is taken to follow all earlier terms
}

// noteCiter takes any record, void or not, since a server that had heard may have been revoked since.
func (r *Roster) noteCiter(term event.Term, c Change) {
	if c.Open == nil {
		return
	}
	for i := range r.cutOffs {
		if cut := &r.cutOffs[i]; term > cut.record.Term && (c.Follows == nil || c.Follows.Records.Has(cut.record)) {
			cut.citedBy = append(cut.citedBy, term)
		}
	}
}

// WentOnUnaware reports whether a term's server had not heard of some revocation, and knew of a position that the revoker
// did not. What it signed of the history up to there may have void entries anywhere.
func (r *Roster) WentOnUnaware(term event.Term, knew event.Position) bool {
	return slices.ContainsFunc(r.cutOffs, func(cut cutOff) bool {
		return term != cut.record.Term && !cut.allowed.Has(knew) && !r.openedKnowing(term, cut)
	})
}

// openedKnowing reports whether a term's server had heard of a revocation when it opened that term.
func (r *Roster) openedKnowing(term event.Term, cut cutOff) bool {
	return slices.ContainsFunc(cut.citedBy, func(citer event.Term) bool { return citer <= term && !slices.Contains(r.unheard[term], citer) })
}

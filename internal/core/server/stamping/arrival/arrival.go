// Package arrival decides what happens to a write that is offered with no seal.
//
// Such a write can come from its author's outbox, from a phone that carried it, in a handover file, in a rescue or in an
// import. Each way in gathers the same [Facts] and acts on the same [Verdict], so no way can drop what another would keep.
// review.Queue gathers them.
//
// Its invariants:
//  1. A write that could be true is never dropped, unless the very same write is in the history.
//  2. A write that may be a thief's goes into no chart, and fills no hole, without an operator.
//  3. A write that has a stamp was allowed when it was stamped, so a later change of role does not hold it.
//  4. A copy that another phone brings gets no second position if it bears out its first, where it may have been called safe.
package arrival

// Facts is all that a verdict depends on.
type Facts struct {
	Malformed bool    // or it is in another phone's outbox, or is a proved forgery
	History   Content // what the history has under its id
	Review    Content // what is held for review under its id
	Doubted   bool    // it may be a thief's
	Rejected  bool    // an operator has rejected its id
	Forbidden bool    // its phone's role does not let it write
	BearsOut  bool    // it is another phone's copy, and a revoked server's plausible stamp of its id is held
	Refuted   bool    // the seal over its hole has shown some copy to be false
}

// Content says how what is stored under an id compares with the write.
type Content uint8

// The contents.
const (
	Nothing Content = iota
	Same
	Other // a device that was cloned with its memory gives one id to two writes
	Hole  // an index that could be this write's, with no body
)

// A Verdict is what must be done with a write.
type Verdict uint8

// The verdicts.
const (
	Refuse Verdict = iota // tell its sender why
	Known                 // it is in the history already
	Rival                 // hold it for review under an id of its own
	Hold                  // hold it for review
	Fill                  // put its body in its hole
	Stamp                 // give it the next position
	Return                // its held entry goes back to its own position
)

func (v Verdict) String() string {
	return [...]string{"refuse", "known", "rival", "hold", "fill", "stamp", "return"}[v]
}

// ForReview reports whether the write must wait for an operator.
func (v Verdict) ForReview() bool { return v == Hold || v == Rival }

// table is read from the top, and the first row that applies decides.
var table = []struct {
	applies func(Facts) bool
	verdict Verdict
}{
	{func(f Facts) bool { return f.Malformed }, Refuse},
	{func(f Facts) bool { return f.History == Same }, Known},
	{func(f Facts) bool { return f.History == Other }, Rival},
	{func(f Facts) bool { return f.needsOperator() && f.Review == Other }, Rival},
	{Facts.needsOperator, Hold},
	{func(f Facts) bool { return f.History == Hole }, Fill},
	{func(f Facts) bool { return f.BearsOut && f.Review == Same }, Return},
}

func (f Facts) needsOperator() bool {
	if f.History == Hole {
		return f.Doubted || f.Rejected || f.Refuted
	}
	return f.Doubted || f.Rejected || f.Forbidden
}

// Decide gives the verdict. A write that no row stops is stamped.
func Decide(f Facts) Verdict {
	for _, row := range table {
		if row.applies(f) {
			return row.verdict
		}
	}
	return Stamp
}

package event

// Unheard says that a term's server did not know of some positions of a lower term while it stamped its own, up to one of
// those. Only clocks put the two lots in order.
type Unheard struct {
	Of    Span
	Until uint32 // a sequence number of the term's own
}

// UnheardTerm is for a server that never heard of a term.
func UnheardTerm(term Term) Unheard { return Unheard{Span{Term: term, From: 1, To: MaxSeq}, MaxSeq} }

// Between reports whether it speaks of two entries: one of the term's own, and one of the lower term's.
func (u Unheard) Between(own, lower Position) bool {
	return own.Seq <= u.Until && u.Of.Covers(lower.Span())
}

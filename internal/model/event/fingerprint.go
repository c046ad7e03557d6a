package event

// A Fingerprint sums up one entity's entries: it chains the heads of the entity's chains, in term order.
// The zero value is that of no entries.
type Fingerprint struct {
	earlier Hash // of the terms before the last
	head    Hash // of the last term's chain
	term    Term
	scratch []byte
}

// Add takes the entity's next entry by position.
func (f *Fingerprint) Add(e *Entry) {
	if e.Position.Term != f.term {
		f.earlier = f.Sum()
		f.head = Hash{}
		f.term = e.Position.Term
	}
	f.scratch = e.AppendHashed(f.scratch[:0])
	f.head = Link(f.head, Digest(f.scratch))
}

// Clone is a copy that can go on by itself.
func (f *Fingerprint) Clone() Fingerprint {
	return Fingerprint{earlier: f.earlier, head: f.head, term: f.term}
}

// Sum is the fingerprint of the entries so far.
func (f *Fingerprint) Sum() Hash {
	if f.term == 0 {
		return Hash{}
	}
	return Link(f.earlier, f.head)
}

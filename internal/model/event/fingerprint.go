package event

import "sync"

// A Fingerprint sums up one entity's entries: it chains the heads of the entity's chains, in term order.
// The zero value is that of no entries.
type Fingerprint struct {
	earlier Hash // of the terms before the last
	head    Hash // of the last term's chain
	term    Term
}

// hashBuffers are shared, since there may be a fingerprint for every chart, and each would keep its largest entry.
var hashBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Add takes the entity's next entry by position.
func (f *Fingerprint) Add(e *Entry) {
	if e.Position.Term != f.term {
		f.earlier = f.Sum()
		f.head = Hash{}
		f.term = e.Position.Term
	}
	buffer, _ := hashBuffers.Get().(*[]byte)
	defer hashBuffers.Put(buffer)
	*buffer = e.AppendHashed((*buffer)[:0])
	f.head = Link(f.head, Digest(*buffer))
}

// Sum is the fingerprint of the entries so far.
func (f *Fingerprint) Sum() Hash {
	if f.term == 0 {
		return Hash{}
	}
	return Link(f.earlier, f.head)
}

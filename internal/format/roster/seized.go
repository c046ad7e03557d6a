package roster

import (
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// A phone that was lost with its site is revoked before the rebuild, so that nothing which it signs can get in meanwhile.
// The server cannot know by then what the phone had written. So the revocation gives the time at which it was seized, and
// later records say what is known to be from before that.

// Before is what seized phones are known to have written before they were seized.
type Before struct {
	_      struct{} `cbor:",toarray"`
	Seized int64    // it is of the phones whose revocations give this time
	// Witnessed is writes that a phone which is not revoked was holding by then.
	Witnessed stretch.Ranges
	// Stamped is all the positions that had been stamped by then, and is given once the rebuild is over. Until then,
	// every term up to the revocation's is trusted.
	Stamped event.Spans
	Bounded bool // Stamped is given
}

func (r *Roster) noteBefore(b Before) {
	for i := range r.members {
		m := &r.members[i]
		if m.Seized == 0 || m.Seized != b.Seized {
			continue
		}
		if own := b.Witnessed.Of(m.Phone); len(own) > 0 {
			m.Written = m.Written.Union(own)
		}
		if b.Bounded && !m.Bounded {
			m.Trusted, m.Bounded = b.Stamped, true
		}
	}
}

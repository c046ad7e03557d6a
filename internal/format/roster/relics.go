package roster

import (
	"slices"

	"lifeboat/internal/model/event"
)

// A Relic is some sections of a snapshot that may have the only copies of lost entries, or counts that say whose those were.
// A server took them before their signer was revoked. So phones keep them after that, and a later server can tell them from
// what a thief has signed since.
type Relic struct {
	_        struct{} `cbor:",toarray"`
	Signer   event.Term
	Span     event.Spans  // as in the snapshot's name
	Sections []event.Hash // the digest of each
}

// RelicSections is the digests that are listed for one snapshot.
func (r *Roster) RelicSections(signer event.Term, span event.Spans) (digests []event.Hash) {
	for _, relic := range r.relics {
		if relic.Signer == signer && slices.Equal(relic.Span, span) {
			digests = append(digests, relic.Sections...)
		}
	}
	return digests
}

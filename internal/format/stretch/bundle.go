package stretch

import (
	"lifeboat/internal/format/codec"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// Limits on one bundle.
const (
	MaxBundleWrites = 1 << 14
	MaxBundleBytes  = 8 << 20 // of bodies
)

// A Bundle is short stretches, of any authors, whose writes are compressed together. A write takes over 100 bytes in a
// stretch of 16, and 24 in a bundle of 4,096.
type Bundle struct {
	_             struct{}  `cbor:",toarray"`
	Stretches     []Stretch // without their writes
	Index, Bodies []byte
}

// BundleOf packs some chains.
func BundleOf(chains []Chain) (b Bundle) {
	var events []event.Event
	for _, c := range chains {
		b.Stretches = append(b.Stretches, c.withoutWrites())
		events = append(events, c.Events...)
	}
	if len(events) > 0 {
		b.Index, b.Bodies = codec.EncodeEvents(events, codec.Best)
	}
	return b
}

// Open unpacks a bundle, and checks each stretch as Stretch.Open does, but that pictures may be bare.
// It leaves out those that fail, and those whose
// author is not among the keys.
func (b Bundle) Open(site trust.Key, authors map[event.PhoneID]trust.Key) (chains []Chain) {
	count := 0
	for _, s := range b.Stretches {
		count += s.IDs.Len()
		if !s.IDs.Valid() || count > MaxBundleWrites {
			return nil
		}
	}
	events, err := codec.DecodeEvents(b.Index, b.Bodies, count, MaxBundleBytes)
	if err != nil {
		return nil
	}
	for _, s := range b.Stretches {
		n := s.IDs.Len()
		if author, known := authors[s.IDs.Phone]; known {
			if chain, err := s.checkAhead(site, author, events[:n:n]); err == nil {
				chains = append(chains, chain)
			}
		}
		events = events[n:]
	}
	return chains
}

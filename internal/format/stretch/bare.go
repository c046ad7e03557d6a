package stretch

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Bare is the stretch without its writes. It still has all that SignedAs needs.
func (s Stretch) Bare() Stretch {
	s.Index, s.Bodies, s.Locked = nil, nil, nil
	return s
}

// A Mark stands for one stretch, whether that is readable, locked or bare.
type Mark [12]byte

// Mark hashes the stretch's ids and signatures.
func (s Stretch) Mark() Mark {
	sum := event.Digest(pack.Encode(s.Bare()))
	return Mark(sum[:])
}

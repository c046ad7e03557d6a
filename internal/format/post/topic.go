package post

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Topic is something that a phone can subscribe to, such as one patient's doses. Its low two bits are its class, the
// next two are its facet, and the rest are a hash of its name. If two names collide, their subscribers are sent some posts that they did not ask for.
type Topic uint32

// A Class says how many of a topic's posts are worth keeping.
type Class uint32

// The classes.
const (
	Routine   Class = iota // one chart's notes and vital signs, of which only the latest matter
	Chart                  // one chart's doses, its urgent vital signs, or its other records of care
	Wide                   // records of many charts, for one ward
	Site                   // records of many charts, for every ward
	classBits = 2
	facetBits = 2
	lowBits   = classBits + facetBits
)

// NewTopic gives the topic of a class that has a name.
func NewTopic(class Class, name string) Topic {
	sum := sha256.Sum256([]byte(name))
	return Topic(binary.BigEndian.Uint32(sum[:])<<lowBits | uint32(class))
}

// Facet gives one of four topics that share a name, such as a chart's. In a Topics, those take no more room than one.
func (t Topic) Facet(n uint8) Topic { return t | Topic(n%(1<<facetBits))<<classBits }

// Class is the topic's class.
func (t Topic) Class() Class { return Class(t % (1 << classBits)) }

// Limit is how many of the topic's newest posts a phone keeps.
func (t Topic) Limit() int {
	switch t.Class() {
	case Routine:
		return 32
	case Chart:
		return 512
	default:
		return 2048
	}
}

// AllRoutine reports whether a write with these topics is no record of care, but at most a note or vital signs.
func AllRoutine(topics []Topic) bool {
	return !slices.ContainsFunc(topics, func(t Topic) bool { return t.Class() != Routine })
}

package wire

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// This file has the messages by which a server prepares its phones to do without it.

func (*Listening) kind() byte { return 150 }
func (*Hubs) kind() byte      { return 151 }
func (*TryHub) kind() byte    { return 152 }
func (*Timing) kind() byte    { return 157 }
func (*Timed) kind() byte     { return 158 }

func init() {
	register[Listening]()
	register[Hubs]()
	register[TryHub]()
	register[Timing]()
	register[Timed]()
}

// Limits on where a phone may say that it listens.
const (
	MaxAddresses    = 5
	MaxAddressBytes = 64
)

// A Hub is a phone that other phones can dial.
type Hub struct {
	_         struct{} `cbor:",toarray"`
	Phone     event.PhoneID
	Addresses []string // only hosts know what they mean
	Powered   bool     // it is always on
	Slow      bool     // its radio is much slower than the others'
	Wired     bool     // it is on a cable, so what it passes on crosses the air once and not twice
}

// Valid reports whether the addresses are within their limits.
func (h Hub) Valid() bool {
	return len(h.Addresses) <= MaxAddresses && !slices.ContainsFunc(h.Addresses, func(a string) bool { return len(a) > MaxAddressBytes })
}

// Equal reports whether two descriptions are the same.
func (h Hub) Equal(other Hub) bool {
	return h.Compare(other) == 0 && slices.Equal(h.Addresses, other.Addresses)
}

// Compare ranks phones, the best first: those that listen, then the fast, the wired and the powered, and then by id.
// Every phone ranks them alike, so phones that can reach each other choose the same hubs with no election.
func (h Hub) Compare(other Hub) int {
	return cmp.Or(cmp.Compare(h.faults(), other.faults()), cmp.Compare(h.Phone, other.Phone))
}

func (h Hub) faults() (weight int) {
	for _, fault := range []bool{len(h.Addresses) == 0, h.Slow, !h.Wired, !h.Powered} {
		weight *= 2
		if fault {
			weight++
		}
	}
	return weight
}

// LargestSingleCell is the most phones that all share their hubs. A larger site is divided into cells, which each use their own.
const LargestSingleCell = 250

// Listening tells a server that the phone can be a hub.
type Listening struct {
	_       struct{} `cbor:",toarray"`
	Self    Hub
	Reached bool // another phone has lately dialled it at these addresses
}

// Hubs is the hubs that a phone should try first if it loses the server.
type Hubs struct {
	_    struct{} `cbor:",toarray"`
	Best []Hub
	Slow bool // the server finds this phone's own radio slow
}

// TryHub asks a phone to dial another once, to show that phones can reach each other on this network.
type TryHub struct {
	_   struct{} `cbor:",toarray"`
	Hub Hub
}

// Timing measures a phone's radio. A server sends two together, the first empty and the second long.
type Timing struct {
	_       struct{} `cbor:",toarray"`
	Padding []byte
}

// Timed answers a pair of Timings with the time between their arrivals.
type Timed struct {
	_      struct{} `cbor:",toarray"`
	Micros uint32
}

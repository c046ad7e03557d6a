package silence

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

const (
	// OpenedFor is how long after a chart was shown that staff may be about to record a dose on it.
	OpenedFor = 15 * time.Minute
	// MostOpened is how many charts a phone names. One that names so many may have opened any.
	MostOpened = 64
	chartBytes = 4
)

// Opened is the charts of other wards that a phone has lately shown, each as the topic of its doses. It is a string so that
// messages that hold one can be compared.
type Opened string

// OpenedOf takes charts in any order.
func OpenedOf(charts ...uint32) Opened {
	var packed []byte
	for _, chart := range slices.Sorted(slices.Values(charts))[:min(len(charts), MostOpened)] {
		packed = binary.BigEndian.AppendUint32(packed, chart)
	}
	return Opened(packed)
}

// Has reports whether a chart may be one of them.
func (o Opened) Has(chart uint32) bool { return o.HasAny(func(c uint32) bool { return c == chart }) }

// HasAny reports whether one of some charts may be.
func (o Opened) HasAny(of func(chart uint32) bool) bool {
	for rest := o; len(rest) >= chartBytes; rest = rest[chartBytes:] {
		if of(binary.BigEndian.Uint32([]byte(rest[:chartBytes]))) {
			return true
		}
	}
	return len(o) == MostOpened*chartBytes
}

// MarshalBinary has it sent as bytes, since it is not text.
func (o Opened) MarshalBinary() ([]byte, error) { return []byte(o), nil }

// UnmarshalBinary refuses what OpenedOf cannot have made.
func (o *Opened) UnmarshalBinary(data []byte) error {
	if len(data) > MostOpened*chartBytes || len(data)%chartBytes != 0 {
		return errors.New("a malformed list of opened charts")
	}
	*o = Opened(data)
	return nil
}

// A Visit is what a phone with no server says of those charts.
type Visit struct {
	_       struct{} `cbor:",toarray"`
	Opened  Opened
	PutAway bool
}

package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAPackerShortensWhatItsLinkHasCarriedBefore(t *testing.T) {
	var out, in wire.Packer
	for n := range 50 {
		part := wire.Part{Parcel: uint32(n), Data: bytes.Repeat([]byte("a dose, "), 20)}
		for m, packed := range map[wire.Message]bool{
			&wire.Crew{Holders: []event.PhoneID{1 << 30, 1 << 29, 1 << 28, 1 << 27, 1 << 26}}:          true,
			&wire.Forwards{Parts: []wire.Forward{{Part: part}}}:                                        true,
			&wire.Forwards{Parts: []wire.Forward{{Part: wire.Part{Data: make([]byte, wire.MaxPart)}}}}: false,
			&wire.PeerHello{Version: n}: false,
		} {
			data := out.Encode(m)
			if got, err := in.Decode(data); err != nil || !reflect.DeepEqual(got, m) || wire.IsPacked(data) != packed {
				t.Fatalf("a %T came as %+v: %v", m, got, err)
			}
			if packed && n > 5 && len(data) > len(wire.Encode(m))/2 {
				t.Fatalf("a %T takes %d bytes of %d", m, len(data), len(wire.Encode(m)))
			}
		}
	}
}

func FuzzPacker(f *testing.F) {
	crew := new(wire.Packer).Encode(&wire.Crew{Busy: true})
	f.Add(crew)
	f.Add(crew[:2])
	f.Add(append([]byte{0}, crew[1:]...))
	f.Add(append(wire.Encode(&wire.PeerHello{})[:1], crew[1:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := new(wire.Packer).Decode(data)
		if (m == nil) == (err == nil) || m != nil && wire.IsPacked(data) && !wire.IsPacked(new(wire.Packer).Encode(m)) && len(wire.Encode(m)) < 1000 {
			t.Fatalf("%x gives a %T and %v", data, m, err)
		}
	})
}

package server

import (
	"testing"

	"lifeboat/internal/wire"
)

func TestTheStartsOfTheLatest64CutUploadsAreKept(t *testing.T) {
	c := newCrowd(t, 70)
	for i, phone := range c.phones {
		size := 2 << 10
		if i == 69 {
			size--
		}
		c.startTransfer(phone, 2*size).assembly = wire.Resumed(make([]byte, size))
		c.drop(phone)
	}
	for i, phone := range c.phones {
		again := &transfer{session: phone}
		if c.offerRemnants(again); len(again.offered) > 0 != (i >= 5 && i < 69) {
			t.Errorf("upload %d of 70 has %d starts to resume from", i, len(again.offered))
		}
	}
}

package replication

import (
	"testing"

	"lifeboat/internal/model/event"
)

// A phone declares stamps that the server knows nothing of. Its writes get other positions, and its link breaks before it
// has handed over the rest. On its next link it no longer declares those stamps.
func TestStampsThatNobodyDeclaresAnyMoreAreNotAwaited(t *testing.T) {
	c := newCrowd(t, 1)
	phone := c.phones[0]
	c.receipts.Declare(phone, event.Spans{{Term: event.NewTerm(1, 7), From: 5, To: 12}})
	c.receipts.Reset(phone)
	c.receipts.Declare(phone, nil)
	c.receipts.HandedOver(phone)
	if len(c.Unsafe()) > 0 {
		t.Errorf("%v is still awaited", c.Unsafe())
	}
}

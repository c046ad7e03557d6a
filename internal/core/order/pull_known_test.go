package order_test

import (
	"testing"

	"lifeboat/internal/core/order"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

// A phone writes, restarts, and writes twice more. A colleague's write names the last, and is stamped before them all.
// The middle write, which links the two boots, is absent.
func TestAPulledWriteFollowsItsPhonesEarlierBootOrIsDoubted(t *testing.T) {
	stamp := func(seq uint32) event.Position { return event.Position{Term: 1, Seq: seq} }
	colleagues := event.ID{Phone: 2, Boot: 3, Counter: 1}
	first := event.ID{Phone: 1, Boot: 1, Counter: 1}
	middle, last := event.ID{Phone: 1, Boot: 2, Counter: 1}, event.ID{Phone: 1, Boot: 2, Counter: 2}
	x := order.NewIndex()
	x.Add(colleagues, stamp(1))
	x.AddCause(order.Cause{Later: colleagues, Earlier: last})
	x.Add(first, stamp(2))
	x.Add(last, stamp(4))
	unlinked := x.Order()

	x.Add(middle, stamp(3))
	x.Link(middle, first)
	if x.Order().Compare(stamp(2), stamp(4)) >= 0 {
		t.Fatal("the boots are out of order though their link is known")
	}
	inOrder := unlinked.Compare(stamp(2), stamp(4)) < 0
	doubted := !unlinked.Placed(&event.Entry{Event: event.Event{ID: last}, Position: stamp(4)})
	knownbug.Expect(t, "N1185", inOrder || doubted, "%s is listed before %s, with no doubt", last, first)
}

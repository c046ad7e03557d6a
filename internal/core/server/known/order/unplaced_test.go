package order_test

import (
	"testing"

	"lifeboat/internal/core/server/known/order"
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
	if !inOrder && !doubted {
		t.Errorf("%s is listed before %s, with no doubt", last, first)
	}
}

func TestAnUnlinkedBootThatIsNamedAndStaysLastIsNotDoubted(t *testing.T) {
	stamp := func(seq uint32) event.Position { return event.Position{Term: 1, Seq: seq} }
	colleagues, last := event.ID{Phone: 2, Boot: 3, Counter: 1}, event.ID{Phone: 1, Boot: 2, Counter: 2}
	x := order.NewIndex()
	x.Add(event.ID{Phone: 1, Boot: 1, Counter: 1}, stamp(1))
	x.Add(colleagues, stamp(2))
	x.AddCause(order.Cause{Later: colleagues, Earlier: last})
	x.Add(last, stamp(3))
	if o := x.Order(); o.Compare(stamp(3), stamp(2)) >= 0 || len(o.Unplaced) > 0 {
		t.Errorf("the named write is at %+v, and these are in doubt: %v", o.Place(stamp(3)), o.Unplaced)
	}
}

func TestAPulledBootTakesAlongAWriteFromTheMiddleOfItsParentThatComesLater(t *testing.T) {
	stamp := func(seq uint32) event.Position { return event.Position{Term: 1, Seq: seq} }
	original := func(counter uint32) event.ID { return event.ID{Phone: 1, Boot: 1, Counter: counter} }
	colleagues, clones := event.ID{Phone: 2, Boot: 3, Counter: 1}, event.ID{Phone: 1, Boot: 2, Counter: 1}
	x := order.NewIndex()
	x.Add(original(1), stamp(1))
	x.Add(colleagues, stamp(2))
	x.AddCause(order.Cause{Later: colleagues, Earlier: clones})
	x.Add(clones, stamp(4))
	x.Link(clones, original(2))
	x.Add(original(3), stamp(5))
	x.Order()
	x.Add(original(2), stamp(3))
	if x.Order().Compare(stamp(3), stamp(4)) >= 0 {
		t.Error("the clone's write is listed before the one that it is linked to")
	}
}

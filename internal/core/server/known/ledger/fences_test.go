package ledger_test

import (
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func doctors(counter uint32) event.ID { return event.ID{Phone: 1, Boot: 1, Counter: counter} }

func doseNaming(counter uint32, seconds int64, order event.ID) event.Event {
	dose := noteAt(event.ID{Phone: 2, Boot: 1, Counter: counter}, seconds)
	dose.Fields = event.Write{Shown: []event.ID{order}}.Fields()
	return dose
}

func TestAMistypedIDMovesNoWriteThatWasMadeAfterIt(t *testing.T) {
	for _, bySeen := range []bool{false, true} {
		f := newFixture(t, 0)
		f.OpenTerm(smallTerm)
		f.Stamp(noteAt(doctors(1), 1), 1, false)
		for counter := uint32(2); counter < 30; counter++ {
			now := 10 * int64(counter)
			if typed, mistake := map[uint32]uint32{2: 22, 5: 9}[counter]; mistake {
				f.Stamp(doseNaming(counter/2, now, doctors(typed)), now, false)
			}
			last := f.Stamp(noteAt(event.ID{Phone: 3, Boot: 1, Counter: counter - 1}, now+1), now+1, false)
			e := noteAt(doctors(counter), now+2)
			emptyAt := (now + 1) * 1000
			if bySeen {
				emptyAt, e.Seen.All = 0, event.Spans{last.Span()}.FromStart()
			}
			f.StampNew(e, now+2, false, emptyAt)
			if listed := f.listedTimes(); !slices.IsSorted(listed) {
				t.Fatalf("by what the doctor had seen: %v; the history is %v", bySeen, listed)
			}
		}
	}
}

func TestOneWrongClockDoesNotPartADoseFromItsOrder(t *testing.T) {
	for name, c := range map[string]struct {
		ordered, given, stamped int64
		while                   event.Circumstances
	}{
		"the doctor's is fast":                       {900, 20, 30, event.ClockUnchecked},
		"the doctor's is checked, and a little fast": {40, 20, 30, 0},
		"the nurse's is slow":                        {10, 2, 30, 0},
		"the server's is slow":                       {10, 20, 3, 0},
	} {
		f := newFixture(t, 0)
		f.OpenTerm(smallTerm)
		f.Stamp(doseNaming(1, c.given, doctors(1)), c.stamped, false)
		order := noteAt(doctors(1), c.ordered)
		order.Fields = order.Fields.WithCircumstances(c.while)
		f.StampNew(order, c.stamped+10, false, (c.stamped-2)*1000)
		if listed := f.listedTimes(); listed[0] != c.ordered {
			t.Errorf("%s, and the dose is listed first", name)
		}
	}
}

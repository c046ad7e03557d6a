package phone

import (
	"fmt"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestAFormCountsOnceHoweverManyFollowIt(t *testing.T) {
	const forms = 7000 // a phone's part of 1.2 million among 180
	o, term := openOutbox(memstore.New(), event.ID{Phone: 1, Boot: 1, Counter: 1}), event.NewTerm(1, 0)
	var ids []event.ID
	for n := range uint32(forms) {
		w := o.byID[o.add(write, fmt.Sprint(n)).ID]
		w.State = event.Stamped
		w.Position = event.Position{Term: term, Seq: n + 1}
		w.changed()
		o.release(event.Spans{w.Position.Span()})
		ids = append(ids, w.Event.ID)
	}
	const oldestKept = forms - maxForms
	if o.add(write, fmt.Sprint(oldestKept)).ID != ids[oldestKept] {
		t.Fatalf("one of the last %d forms counts twice", maxForms)
	}
	again := o.add(write, "0").ID
	knownbug.Expect(t, "N502", again == ids[0], "the first form is %v as well as %v", again, ids[0])
}

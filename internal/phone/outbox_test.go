package phone

import (
	"testing"

	"lifeboat/internal/event"
	"lifeboat/internal/store/memstore"
)

func TestABootRepeatsItsLinkUntilTheLastOnesWritesAreSafe(t *testing.T) {
	st := memstore.New()
	write := event.Event{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte("{}")}
	old := openOutbox(st, event.ID{Phone: 1, Boot: 1, Counter: 1}).add(write, "").ID
	o := openOutbox(st, event.ID{Phone: 1, Boot: 2, Counter: 1})
	nextLink := func() event.ID { return o.byID[o.add(write, "").ID].Event.After }
	if first, second := nextLink(), nextLink(); first != old || second != old {
		t.Fatalf("the links are %s and %s, while %s is not safe", first, second, old)
	}
	at := event.Position{Term: 1, Seq: 1}
	o.byID[old].State, o.byID[old].Position = event.Stamped, at
	o.release(event.Spans{at.Span()})
	if link := nextLink(); link != (event.ID{}) {
		t.Fatalf("the link %s is still repeated", link)
	}
}

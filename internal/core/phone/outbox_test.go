package phone

import (
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

var write = event.Event{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: []byte("{}")}

func makeSafe(o *outbox, id event.ID) {
	at := event.Position{Term: 1, Seq: 1}
	o.byID[id].State, o.byID[id].Position = event.Stamped, at
	o.release(event.Spans{at.Span()})
}

func TestAWriteThatIsSafeTwiceTakesOnePlaceAmongTheForms(t *testing.T) {
	st := memstore.New()
	o := openOutbox(st, event.ID{Phone: 1, Boot: 1, Counter: 1})
	w := o.byID[o.add(write, "form").ID]
	makeSafe(o, w.Event.ID)
	o.save(w) // as when a power cut undoes the delete
	o = openOutbox(st, event.ID{Phone: 1, Boot: 2, Counter: 1})
	if makeSafe(o, w.Event.ID); len(o.forms) != 1 {
		t.Fatalf("one form is remembered %d times", len(o.forms))
	}
}

func TestABootIsNotLinkedToAWriteThatThePowerCutTook(t *testing.T) {
	st := memstore.New()
	o := openOutbox(st, event.ID{Phone: 1, Boot: 1, Counter: 1})
	kept, taken := o.add(write, "").ID, o.add(write, "").ID
	makeSafe(o, kept)
	st.Delete(o.byID[taken].key())
	if link := openOutbox(st, event.ID{Phone: 1, Boot: 2, Counter: 1}).link; link != kept {
		t.Fatalf("the link is to %s, and not %s", link, kept)
	}
}

func TestABootRepeatsItsLinkUntilTheLastOnesWritesAreSafe(t *testing.T) {
	st := memstore.New()
	old := openOutbox(st, event.ID{Phone: 1, Boot: 1, Counter: 1}).add(write, "").ID
	o := openOutbox(st, event.ID{Phone: 1, Boot: 2, Counter: 1})
	nextLink := func() event.ID { return o.byID[o.add(write, "").ID].Event.After }
	if first, second := nextLink(), nextLink(); first != old || second != old {
		t.Fatalf("the links are %s and %s, while %s is not safe", first, second, old)
	}
	makeSafe(o, old)
	if link := nextLink(); link != (event.ID{}) {
		t.Fatalf("the link %s is still repeated", link)
	}
}

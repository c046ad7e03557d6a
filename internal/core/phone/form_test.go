package phone

import (
	"fmt"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// A live write becomes safe before the backlog that is ahead of it.
func TestABacklogDoesNotPushOutTheNewestForm(t *testing.T) {
	const writes = maxForms + 2
	o, term := openOutbox(memstore.New(), event.ID{Phone: 1, Boot: 1, Counter: 1}), event.NewTerm(1, 0)
	dose := event.Event{Kind: "drug_dose", Entities: []event.Entity{{Type: "patient", Key: "P"}}, Body: []byte(`{}`)}
	var newest Notice
	for i := range writes {
		newest = o.add(dose, fmt.Sprint(i))
		w := o.byID[newest.ID]
		w.State, w.Position = event.Stamped, event.Position{Term: term, Seq: uint32(i + 1)}
		w.changed()
	}
	o.release(event.Spans{{Term: term, From: writes, To: writes}})
	o.release(event.Spans{{Term: term, From: 1, To: writes - 1}})
	if again := o.add(dose, fmt.Sprint(writes-1)); again.ID != newest.ID {
		t.Errorf("the last form, sent again, is %v as well as %v", again.ID, newest.ID)
	}
}

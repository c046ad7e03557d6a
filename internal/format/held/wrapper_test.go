package held

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func sample(bodyBytes int, at event.Position) event.Entry {
	e := event.Entry{Position: at, Event: event.Event{
		ID: event.ID{Phone: 7, Boot: 1, Counter: 2}, Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P"}},
		Body: fmt.Appendf(nil, `{"text":%q}`, strings.Repeat("x", bodyBytes)),
	}}
	if at.Seq != 0 {
		e.Counts = []uint32{1}
	}
	return e
}

func TestARecordComesOutOfItsWrappersInAnyOrder(t *testing.T) {
	for _, e := range []event.Entry{sample(1, event.Position{}), sample(5*pieceBytes, event.Position{Term: 1 << 32, Seq: 9})} {
		var u Unwrapper
		wrappers := Wrap(&e)
		for i, wrapper := range slices.Backward(wrappers) {
			if err := wrapper.AsWritten().Check(); err != nil || !wrapper.IsWrapper() {
				t.Fatalf("%s is no sound wrapper: %v", wrapper.ID, err)
			}
			got, at, complete := u.Add(&event.Entry{Event: wrapper, Position: event.Position{Term: 2 << 32, Seq: uint32(i + 1)}})
			if complete != (i == 0) || complete && (!reflect.DeepEqual(got, e) || at.Len() != len(wrappers)) {
				t.Errorf("piece %d of %d gave %s at %v, complete: %v", i, len(wrappers), got.ID, at, complete)
			}
		}
	}
}

func FuzzUnwrap(f *testing.F) {
	e := sample(1, event.Position{})
	f.Add(Wrap(&e)[0].Body)
	f.Add([]byte(`{"piece":0,"pieces":1,"data":"Vw=="}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var u Unwrapper
		if got, _, complete := u.Add(&event.Entry{Event: wrapperOf(body)}); complete && len(Wrap(&got)) == 0 {
			t.Error("what came out cannot be wrapped again")
		}
	})
}

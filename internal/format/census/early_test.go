package census

import (
	"reflect"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func TestAStoredListKeepsItsLimitsAndAnOldOneHasNone(t *testing.T) {
	held := event.Spans{{Term: 1, From: 1, To: 9}}
	a, b := event.Entity{Type: "patient", Key: "a"}, event.Entity{Type: "patient", Key: "b"}
	early := List{Header: Header{Held: held}, Lines: []Line{{Entity: a}, {Entity: b}}, Limits: &Limits{Gathering: []uint32{1}}}
	var got List
	if err := pack.DecodeStored(pack.Encode(early), &got); err != nil || !reflect.DeepEqual(got, early) {
		t.Fatalf("an early list came back as %+v: %v", got, err)
	}
	if !got.Partial() || len(got.Judged()) > 0 || !got.Ready(a) || got.Ready(b) {
		t.Errorf("it claims too much or too little: %+v", got.Limits)
	}
	if err := pack.DecodeStored(pack.Encode([]any{early.Header, early.Lines}), &got); err != nil {
		t.Fatal(err)
	}
	if got.Early() || !reflect.DeepEqual(got.Judged(), held) || !got.Ready(b) {
		t.Errorf("a list of release 0.8.0 came back as %+v", got)
	}
}

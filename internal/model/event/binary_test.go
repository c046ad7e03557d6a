package event_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"lifeboat/internal/model/event"
)

func transfusion() event.Entry {
	term := event.NewTerm(2, 0x9f3a41c7)
	return event.Entry{
		Event: event.Event{
			ID:       event.ID{Phone: 41, Boot: 0xabcdef, Counter: 1},
			After:    event.ID{Phone: 41, Boot: 5, Counter: 300},
			Time:     -1,
			Kind:     "transfusion",
			Entities: []event.Entity{{Type: "patient", Key: "P-104"}, {Type: "unit", Key: "G1"}},
			Seen:     event.Seen{All: event.Spans{{Term: term, From: 3, To: 9}}, Essential: event.Spans{{Term: term, From: 1, To: 2}}},
			Body:     []byte(`{"ml":250}`),
		},
		Position:  event.Position{Term: term, Seq: 1045},
		Stamped:   1_800_000_000,
		Counts:    []uint32{12, 1},
		Essential: true,
	}
}

// Every seal ever made depends on these bytes.
func TestCanonicalBytesNeverChange(t *testing.T) {
	const (
		wantBytes = "45000000029f3a41c7950880c8ceb40d050c010100000029ef9baf05ac020000002905010b7472616e73667573696f6e020770617469656e7405502d31303404756e69740247310107000000029f3a41c7060103000000029f3a41c7010a7b226d6c223a3235307d"
		wantHead  = "e4b434969ab6518cd6254d90103b7ced12097144470e8713990116ed95482499"
	)
	e := transfusion()
	canonical := e.Append(nil)
	if got := hex.EncodeToString(canonical); got != wantBytes {
		t.Errorf("bytes are %s", got)
	}
	if got := event.Link(event.Hash{}, event.Digest(canonical)).String(); got != wantHead {
		t.Errorf("head is %s", got)
	}
}

func TestEntryIsReadWholeOrNotAtAll(t *testing.T) {
	e := transfusion()
	canonical := e.Append(nil)
	if back, err := readEntry(canonical); err != nil || !reflect.DeepEqual(back, e) {
		t.Fatalf("came back as %+v, %v", back, err)
	}
	for n := range canonical {
		if _, err := readEntry(canonical[:n]); err == nil {
			t.Errorf("accepted the first %d bytes", n)
		}
	}
	if _, err := readEntry(append(canonical, 0)); err == nil {
		t.Error("accepted a byte too many")
	}
}

func readEntry(b []byte) (event.Entry, error) {
	r := event.NewReader(b)
	e := r.Entry()
	return e, r.Close()
}

func TestWhatAnAuthorSaw(t *testing.T) {
	e := transfusion()
	at := func(seq uint32, essential bool) *event.Entry {
		return &event.Entry{Position: event.Position{Term: e.Position.Term, Seq: seq}, Essential: essential}
	}
	if !e.Saw(at(3, false)) || !e.Saw(at(2, true)) || e.Saw(at(2, false)) || e.Saw(at(10, true)) {
		t.Error("Saw disagrees with Seen")
	}
	next := e
	next.ID.Counter++
	if !next.Saw(&e) || e.Saw(&next) {
		t.Error("an author has seen its earlier events, and not its later ones")
	}
}

func TestTextFormsReadBack(t *testing.T) {
	e := transfusion()
	var (
		id       event.ID
		position event.Position
		hash     event.Hash
	)
	sum := event.Digest(nil)
	if id.UnmarshalText([]byte(e.ID.String())) != nil || id != e.ID ||
		position.UnmarshalText([]byte("2.9f3a41c7:1045")) != nil || position != e.Position ||
		hash.UnmarshalText([]byte(sum.String())) != nil || hash != sum {
		t.Errorf("read back %v, %v, %v", id, position, hash)
	}
	if junk := []byte("2:x"); id.UnmarshalText(junk) == nil || position.UnmarshalText(junk) == nil || hash.UnmarshalText(junk) == nil {
		t.Error("junk was accepted")
	}
}

func FuzzEntry(f *testing.F) {
	e := transfusion()
	f.Add(e.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := readEntry(data)
		if err != nil {
			return
		}
		canonical := e.Append(nil)
		if back, err := readEntry(canonical); err != nil || !bytes.Equal(back.Append(nil), canonical) {
			t.Fatalf("%+v came back as %+v, %v", e, back, err)
		}
	})
}

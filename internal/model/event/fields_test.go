package event_test

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func ids(phone event.PhoneID, n int) (list []event.ID) {
	for i := range n {
		list = append(list, event.ID{Phone: phone, Boot: 0xfedcba, Counter: uint32(i + 1)})
	}
	return list
}

func TestTheCanonicalBytesOfFieldsNeverChange(t *testing.T) {
	e := event.Event{ID: event.ID{Phone: 1, Boot: 2, Counter: 3}, Kind: "k", Entities: []event.Entity{{Type: "t", Key: "p"}}}
	e.Fields = e.Fields.With(77, "\xff").WithEdges(ids(5, 1), ids(6, 1))
	const want = "030000000102" + "00" + "00" + "016b" + "41" + "13" + "010605bab9fb0701" + "020606bab9fb0701" + "4d01ff" + "01740170" + "000000"
	if got := hex.EncodeToString(e.Append(nil)); got != want {
		t.Errorf("bytes are %s", got)
	}
}

func TestFieldsComeBackFromCanonicalBytesAndFromCBOR(t *testing.T) {
	e := transfusion()
	plain := pack.Encode(e.Event)
	if bytes.Contains(plain, []byte("Fields")) {
		t.Error("an event with no fields has gained a key in CBOR")
	}
	e.Fields = e.Fields.WithEdges(ids(5, 2), ids(6, 3)).With(77, "\xff unknown")
	if back, err := readEntry(e.Append(nil)); err != nil || !reflect.DeepEqual(back, e) {
		t.Errorf("came back as %+v, %v", back, err)
	}
	var back event.Event
	if err := pack.Decode(pack.Encode(e.Event), &back); err != nil || !reflect.DeepEqual(back, e.Event) {
		t.Errorf("came back from CBOR as %+v, %v", back, err)
	}
}

func TestFieldsThatAreNotCanonicalAreRefused(t *testing.T) {
	for name, fields := range map[string]event.Fields{
		"tag zero":        "\x00\x01a",
		"out of order":    "\x09\x01a\x08\x01a",
		"a tag twice":     "\x09\x01a\x09\x01a",
		"an empty value":  "\x09\x00",
		"a padded length": "\x09\x81\x00a",
		"cut short":       "\x09\x02a",
		"only a tag":      "\x09",
		"too large":       event.Fields("").With(9, strings.Repeat("a", event.MaxFields)),
	} {
		e := transfusion()
		e.Fields = fields
		if _, err := readEntry(e.Append(nil)); err == nil || e.Check() == nil {
			t.Errorf("%s: reading gave %v, and checking %v", name, err, e.Check())
		}
	}
}

func TestAServerStampsOnlyFieldsThatAnAuthorMayWrite(t *testing.T) {
	var none event.Fields
	one := string(event.AppendEdge(nil, ids(5, 1)[0]))
	var widest []event.ID
	for i := range uint32(2 * event.MaxShown) {
		widest = append(widest, event.ID{Phone: math.MaxUint32, Boot: 1<<event.BootBits - 1, Counter: math.MaxUint32 - i})
	}
	for fields, allowed := range map[event.Fields]bool{
		none.WithEdges(ids(5, 99), ids(6, 99)):                           true,
		none.With(77, "from a later release"):                            true,
		none.With(77, strings.Repeat("a", event.MaxAuthorFields)):        false,
		none.With(event.TagPlace, "\x01"):                                false,
		none.With(event.TagReplaces, one[:len(one)-1]):                   false,
		none.With(event.TagShown, strings.Repeat(one, event.MaxShown+1)): false,
		none.WithEdges(widest[:event.MaxEdges], widest, widest...):       true,
	} {
		e := transfusion()
		if e.Fields = fields; (e.Check() == nil) != allowed {
			t.Errorf("checking %x gave %v", string(fields), e.Check())
		}
	}
}

func TestAWriteKeepsItsFirstEdgesOnceEach(t *testing.T) {
	fields := event.Write{Replaces: append(ids(5, 2), ids(5, 2)...), Shown: append([]event.ID{{}}, ids(5, 40)...)}.Fields()
	if !slices.Equal(fields.Replaces(), ids(5, 2)) || !slices.Equal(fields.Shown(), ids(5, 2+event.MaxEdges)[2:]) {
		t.Errorf("it replaces %v, and was shown %v", fields.Replaces(), fields.Shown())
	}
}

func TestAnEdgeShowsThatARecordWithNoStampWasSeen(t *testing.T) {
	e := transfusion()
	e.Fields = e.Fields.WithEdges(ids(5, 1), ids(6, 1))
	for id, want := range map[event.ID]bool{ids(5, 1)[0]: true, ids(6, 1)[0]: true, ids(6, 2)[1]: false} {
		other := &event.Entry{Event: event.Event{ID: id}}
		if e.Saw(other) != want || e.Postdates(other) != want {
			t.Errorf("%v: saw is %v, and postdates is %v", id, e.Saw(other), e.Postdates(other))
		}
	}
}

func TestAServersNotesComeOffExactly(t *testing.T) {
	for _, own := range []event.Fields{"", event.Write{Replaces: ids(5, 2)}.Fields().With(127, "a")} {
		e := transfusion().Event
		e.Fields = own
		written := e.Append(nil)
		e.Fields = own.With(event.FirstServerTag, "b").With(255, "c")
		if bytes.Equal(e.Append(nil), written) || !bytes.Equal(e.AsWritten().Append(nil), written) {
			t.Errorf("with its notes off it has %x", string(e.AsWritten().Fields))
		}
	}
}

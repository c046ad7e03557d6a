package event_test

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func line(fields string) []byte {
	return []byte(`{"type":"patient","key":"P-1","kind":"note",` + fields + `}`)
}

func TestBodyIsKeptByteForByte(t *testing.T) {
	const body = `{ "dose" : 1.50, "note":"é\u00e9 <b>", "dose":2 }`
	w, err := event.ParseWrite(append([]byte("\ufeff"), line(`"unknown":1,"body":`+body)...))
	if err != nil || string(w.Body) != body {
		t.Fatalf("got %s, %v", w.Body, err)
	}
}

func TestAnEntityNamedTwiceCountsOnce(t *testing.T) {
	w, err := event.ParseWrite(line(`"body":{},"also":[{"type":"patient","key":"P-1"},{"type":"unit","key":"G1"},{"type":"unit","key":"G1"}]`))
	if err != nil || len(w.Entities) != 2 {
		t.Fatalf("got %v, %v", w.Entities, err)
	}
}

func TestBadWritesSayWhy(t *testing.T) {
	var crowd []string
	for i := range event.MaxEntities {
		crowd = append(crowd, fmt.Sprintf(`{"type":"unit","key":"%d"}`, i))
	}
	for want, input := range map[string][]byte{
		"not valid JSON":          []byte(`{"type":`),
		"not a JSON array":        []byte(`[]`),
		"not UTF-8":               line("\"body\":{\"a\":\"\xff\"}"),
		`"key" is missing`:        []byte(`{"type":"patient","kind":"note","body":{}}`),
		`"kind" cannot be a JSON`: []byte(`{"type":"patient","key":"P-1","kind":3,"body":{}}`),
		`"key" cannot be a JSON`:  []byte(`{"type":"patient","key":104,"kind":"note","body":{}}`),
		`"key" is given twice`:    line(`"body":{},"Key":"P-2"`),
		`"type" is given twice`:   line(`"body":{},"also":[{"type":"unit","key":"G1","Type":"plasma"}]`),
		"surrogate pair":          []byte(`{"type":"patient","key":"M\udcfcller","kind":"note","body":{}}`),
		`"body" must be a JSON`:   line(`"body":[]`),
		`"form" is 257 bytes`:     line(`"body":{},"form":"` + strings.Repeat("f", event.MaxName+1) + `"`),
		"the body is too large":   line(`"body":{"a":"` + strings.Repeat("x", event.MaxBody) + `"}`),
		"names 1 to 32 entities":  line(`"body":{},"also":[` + strings.Join(crowd, ",") + `]`),
	} {
		if _, err := event.ParseWrite(input); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestAKeyMayHaveAReplacementCharacterOfItsOwn(t *testing.T) {
	for _, key := range []string{"\ufffd", `\uFFFD`} {
		if _, err := event.ParseWrite([]byte(`{"type":"patient","key":"` + key + `","kind":"note","body":{}}`)); err != nil {
			t.Errorf("%s: %v", key, err)
		}
	}
}

func TestIDsAndPositionsAreReadWholeOrNotAtAll(t *testing.T) {
	for _, rest := range []string{"", "–1060", ",1046", " 1046", "x"} {
		errPosition := new(event.Position).UnmarshalText([]byte("2.9f3a41c7:1045" + rest))
		errID := new(event.ID).UnmarshalText([]byte("5f0c22d1-9b1e44a07c3d-1" + rest))
		if (errPosition == nil) != (rest == "") || (errID == nil) != (rest == "") {
			t.Errorf("followed by %q: %v; %v", rest, errPosition, errID)
		}
	}
}

// Whatever a phone accepts, a server can stamp and read back.
func FuzzWrite(f *testing.F) {
	f.Add(line(`"body":{"a":1},"also":[{"type":"unit","key":"G1"}],"form":"f"`))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := event.ParseWrite(data)
		if err != nil {
			return
		}
		e := event.Event{ID: event.ID{Phone: 1, Counter: 1}, Kind: w.Kind, Entities: w.Entities, Body: w.Body}
		r := event.NewReader(e.Append(nil))
		if back := r.Event(); r.Close() != nil || back.Check() != nil || string(back.Body) != string(w.Body) {
			t.Fatalf("%+v came back as %+v", e, back)
		}
	})
}

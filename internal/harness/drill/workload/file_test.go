package workload

import (
	"io"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

const write = `"type":"patient","key":"P-1","kind":"note","body":{"a": 1}`

func TestUntidyFilesReadAsCleanOnes(t *testing.T) {
	text := "\ufeff" + `{"phone":1,"t":-2,"extra":[],` + write + "}\r\n\r\n  \n" + `{"phone":0,"t":-2,` + write + "}"
	events := collect(t, File(saved(t, text), 2))
	if len(events) != 2 || events[0].Phone != 1 || events[1].Line != 4 || string(events[0].Write.Body) != `{"a": 1}` {
		t.Errorf("got %+v", events)
	}
}

func TestBadLinesAreNamed(t *testing.T) {
	for line, want := range map[string]string{
		`{"phone":0,"t":4,` + write + `}`:    "time order",
		`{"phone":2,"t":6,` + write + `}`:    "phones 0 to 1",
		`{"phone":"x","t":6,` + write + `}`:  `needs "phone"`,
		`{"phone":0,` + write + `}`:          `"t"`,
		`{"phone":0,"t":6,"type":"patient"}`: `"key" is missing`,
		`{"phone":0,`:                        "not valid JSON",
		"\xfd7zXZ\x00":                       "unpack it",
		strings.Repeat("x", event.MaxLine+1): "longer than the limit",
	} {
		err := Dump(io.Discard, File(saved(t, `{"phone":0,"t":5,`+write+"}\n\n"+line+"\n"), 2))
		if err == nil || !strings.Contains(err.Error(), "line 3: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q on line 3", err, want)
		}
	}
}

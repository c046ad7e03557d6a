package lines

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/event"
)

const dose = `{"type":"patient","key":"P-1","kind":"dose","body":{"mg": 20}}`

// A notebook is a phone that keeps the bodies it is given.
type notebook struct {
	bodies  []string
	notices []phone.Notice
}

func (n *notebook) Write(w event.Write) (event.ID, error) {
	n.bodies = append(n.bodies, string(w.Body))
	id := event.ID{Phone: 1, Boot: 2, Counter: uint32(len(n.bodies))}
	n.notices = append(n.notices, phone.Notice{ID: id, State: event.Local})
	return id, nil
}

func (*notebook) Flush(context.Context) error { return nil }

func feed(t *testing.T, in io.Reader, then ...phone.Notice) (bodies, printed []string) {
	var out strings.Builder
	var book notebook
	desk := NewDesk(&out, slog.New(slog.DiscardHandler))
	if err := desk.Feed(t.Context(), in, &book); err != nil {
		t.Fatal(err)
	}
	desk.Report(phone.Output{Notices: append(book.notices, then...)})
	desk.Finish(t.Context())
	return book.bodies, strings.Split(strings.TrimSpace(out.String()), "\n")
}

func TestUntidyInputReadsAsCleanAndKeepsItsLineNumbers(t *testing.T) {
	bodies, printed := feed(t, iotest.OneByteReader(strings.NewReader("\ufeff\r\n"+dose+"\r\n \t\r\n\n\ufeff"+dose)))
	if len(bodies) != 2 || bodies[0] != `{"mg": 20}` || bodies[1] != bodies[0] {
		t.Errorf("wrote %q", bodies)
	}
	want := `{"line":2,"id":"00000001-000000000002-1","state":"local"} {"line":5,"id":"00000001-000000000002-2","state":"local"}`
	if got := strings.Join(printed, " "); got != want {
		t.Errorf("printed %s", got)
	}
}

func TestBadLineIsRefusedAndBlocksNothing(t *testing.T) {
	for line, reason := range map[string]string{
		`{"type":`:                               "not valid JSON",
		`[1]`:                                    "must be a JSON object",
		"\xff\xfe{\x00":                          "UTF-8",
		strings.Replace(dose, "dose", "", 1):     "kind",
		strings.Repeat("x", 3*event.MaxLine):     "too large",
		strings.Repeat(" ", event.MaxLine) + "x": "too large",
	} {
		bodies, printed := feed(t, strings.NewReader(line+"\n"+dose+"\n"))
		if len(bodies) != 1 || len(printed) != 2 || !strings.HasPrefix(printed[0], `{"line":1,"state":"refused"`) ||
			!strings.Contains(printed[0], reason) || !strings.HasPrefix(printed[1], `{"line":2,`) {
			t.Errorf("after %.20q: wrote %q, printed %q", line, bodies, printed)
		}
	}
}

func TestOnlyThisRunsWritesArePrinted(t *testing.T) {
	at := event.Position{Term: event.NewTerm(1, 2), Seq: 3}
	_, printed := feed(t, strings.NewReader(dose),
		phone.Notice{ID: event.ID{Phone: 1, Boot: 9, Counter: 1}, State: event.Safe},
		phone.Notice{ID: event.ID{Phone: 1, Boot: 2, Counter: 1}, State: event.Stamped, Position: at})
	if len(printed) != 2 || !strings.HasSuffix(printed[1], `"state":"stamped","position":"1.00000002:3"}`) {
		t.Errorf("printed %q", printed)
	}
}

func TestUnreadOutputDoesNotHoldThePhoneUp(t *testing.T) {
	unread, out := io.Pipe()
	defer unread.Close()
	var book notebook
	desk := NewDesk(out, slog.New(slog.DiscardHandler))
	err := desk.Feed(t.Context(), strings.NewReader(strings.Repeat("bad\n"+dose+"\n", 5000)), &book)
	desk.Report(phone.Output{Notices: book.notices})
	if err != nil || len(book.bodies) != 5000 {
		t.Errorf("wrote %d: %v", len(book.bodies), err)
	}
}

func TestUTF16ReadsAsUTF8(t *testing.T) {
	const body = `{"name":"上海 🩸"}`
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(`{"type":"t","key":"k","kind":"note","body":` + body + "}\r\n")) {
		wide = binary.LittleEndian.AppendUint16(wide, unit)
	}
	if bodies, printed := feed(t, strings.NewReader(string(wide))); len(printed) != 1 || len(bodies) != 1 || bodies[0] != body {
		t.Errorf("wrote %q, and printed %q", bodies, printed)
	}
}

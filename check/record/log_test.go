package record

import (
	"os"
	"reflect"
	"testing"
	"time"
)

func TestALogThatWasCutShortGivesBackItsWholeRecords(t *testing.T) {
	dir := t.TempDir()
	log, err := Create(dir, time.UnixMilli(1000))
	if err != nil {
		t.Fatal(err)
	}
	a, b, c := &Line{ID: "a", Position: Position{2<<32 | 0x9f, 7}}, &Line{ID: "b"}, &Line{ID: "c"}
	exports := [][]*Line{{a, b}, {a, b, c}, {a, c}, {b}}
	for _, lines := range exports {
		log.Add(Record{View: &View{Source: Export, Lines: lines}})
	}
	if _, err := log.file.WriteString(`{"at":12`); err != nil || log.Close() != nil {
		t.Fatal("the log could not be written", err)
	}
	records, err := Read(dir)
	if err != nil || len(records) != len(exports) {
		t.Fatalf("got %d records, and %v", len(records), err)
	}
	for i, r := range records {
		if !reflect.DeepEqual(r.View.Lines, exports[i]) || r.At < 1000 || r.At > time.Hour.Milliseconds() {
			text, _ := os.ReadFile(log.file.Name())
			t.Fatalf("export %d came back wrong from:\n%s", i, text)
		}
	}
}

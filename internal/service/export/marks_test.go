package export_test

import (
	"errors"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

// failsLate gives its whole history, and then an error.
type failsLate struct{ export.Source }

func (s failsLate) Stretches() ([]func() ([]*event.Entry, error), error) {
	stretches, err := s.Source.Stretches()
	return append(stretches, func() ([]*event.Entry, error) { return nil, errors.New("the disk failed") }), err
}

func TestOnlyAnExportThatHasNotFailedHasItsEndMark(t *testing.T) {
	for name, mark := range map[string]string{"jsonl": `"ends_export":`, "csv": ",last row\n", "fhir": `"id":"end"`} {
		format, _ := export.ParseFormat(name)
		var whole, part strings.Builder
		if err := format.Write(&whole, story(), gaps); err != nil {
			t.Fatal(err)
		}
		text := whole.String()
		if last := text[strings.LastIndex(text[:len(text)-1], "\n"):]; strings.Count(text, mark) != 1 || !strings.Contains(last, mark) {
			t.Errorf("%s ends with %s", name, last)
		}
		if err := format.Write(&part, failsLate{story()}, gaps); err == nil || strings.Contains(part.String(), mark) {
			t.Errorf("%s has its mark after a failure, or gives no error: %v", name, err)
		}
	}
}

package export

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/model/event"
)

// manyStays is patients who come one after another. The first one's first dose is struck at the very end.
func manyStays(patients int) *clinictest.Story {
	s := clinictest.New()
	var first event.ID
	for n := range patients {
		key := fmt.Sprint("P-", n)
		s.Write(1, key, "drug_order", `{"drug":"ketamine","every_h":4}`)
		if dose := s.Write(1, key, "drug_dose", `{"drug":"ketamine"}`); n == 0 {
			first = dose
		}
	}
	s.Write(1, "P-0", "correction", `{"target":%q}`, first)
	return s
}

// A watched source fails if it is read to its end before any event has been written to it.
type watched struct {
	*clinictest.Story
	started chan struct{}
	once    bool
	rows    int
}

func (w *watched) Write(text []byte) (int, error) {
	if w.rows += bytes.Count(text, []byte("\n")); w.rows > 1 && !w.once {
		w.once = true
		close(w.started)
	}
	return len(text), nil
}

func (w *watched) Stretches() ([]func() ([]*event.Entry, error), error) {
	stretches, err := w.Story.Stretches()
	return append(stretches, func() ([]*event.Entry, error) {
		select {
		case <-w.started:
			return nil, nil
		default:
			return nil, errors.New("the history was read to its end before any of it was written")
		}
	}), err
}

func TestAnExportStartsBeforeTheHistoryHasBeenRead(t *testing.T) {
	for _, write := range []Format{{write: writeCSV}, {write: writeFHIR}} {
		src := &watched{Story: manyStays(100), started: make(chan struct{})}
		if err := write.Write(src, src, Standing{}); err != nil {
			t.Error(err)
		}
	}
}

func TestAGuideForgetsChartsAndLearnsThemAgain(t *testing.T) {
	const patients, room = 500, 1000
	story := manyStays(patients)
	g := newGuide(story, nil, entityMapper{written: map[event.Entity]bool{}}.fold)
	g.room = room
	heads, struck, counted := 0, 0, 0
	for _, e := range event.Pointers(story.Entries) {
		fresh, err := g.prepare([]*event.Entry{e})
		if err != nil || len(g.byEntity) > room/notesSize {
			t.Fatalf("it remembers %d charts: %v", len(g.byEntity), err)
		}
		r, chart := g.record(e)
		heads += len(fresh[e])
		if r.Struck {
			struck++
		}
		if chart.orders[chart.countsFor[e.ID]] == "active" {
			counted++
		}
	}
	if heads != 2*patients || struck != 1 || counted != patients-1 {
		t.Errorf("%d patients and stays, %d struck, and %d doses with their orders", heads, struck, counted)
	}
}

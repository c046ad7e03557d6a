package lists

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func bed(n int) event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint("B", n)} }

func sample(of event.Entity) event.Entity { return event.Entity{Type: "sample", Key: of.Key} }

// oddSamples takes a patient to be in use while another chart, that of their sample, has an odd number of entries.
type oddSamples struct {
	clinic.Care
	judged *int
}

func (c oddSamples) NewJudge() census.Judge { return c }

func (c oddSamples) Use(entity event.Entity, history census.History) (use census.Use, _ error) {
	*c.judged++
	entries, err := history.Read(sample(entity), nil)
	if entity != sample(entity) && len(entries)%2 == 1 {
		use.Charts = []event.Entity{entity}
	}
	return use, err
}

type ward struct {
	*historytest.Fixture
	judged int
	now    int64
}

func (w *ward) write(entities ...event.Entity) {
	for _, entity := range entities {
		e := w.Site.Write(0, "a note")
		e.Entities = []event.Entity{entity}
		w.Site.Stamp(e)
		w.Hold(w.Seal(w.Site.Entries[len(w.Site.Entries)-1:], run.Whole))
	}
}

func (w *ward) start(files *memstore.FileCache) *Lister {
	return New(w.History, oddSamples{judged: &w.judged}, w.Signer().Secret, files, "")
}

// lines is nil if the list could not be made.
func (w *ward) lines(l *Lister) []census.Line {
	s := report.NewSnapshot(w.History, report.Standing{}, nil, nil)
	taken := l.Renew(l.Basis(w.now, "", 0, false), census.History{Stamps: s.Stamps(), Read: s.Charts(), Kin: s.Kin, Ward: s.Ward}, charts.Source{})()
	if l.Finish(time.Second, taken); taken.err != nil {
		return nil
	}
	return taken.list.Lines
}

func TestAStoredListEqualsAFreshOneWhateverBefallsItsFiles(t *testing.T) {
	for seed := range uint64(5) {
		r, w, files := rand.New(rand.NewPCG(seed, 1)), &ward{Fixture: historytest.New(t, "ann")}, memstore.NewFileCache()
		l := w.start(files)
		for step := range 60 {
			w.write(bed(r.IntN(12)), sample(bed(r.IntN(12))))
			w.now += r.Int64N(saveEvery.Milliseconds())
			fault := r.IntN(10)
			switch fault {
			case 0:
				files.Crash(r)
			case 1:
				files.Corrupt(r, 1)
			}
			if files.SetFull(fault == 2); fault < 6 {
				l = w.start(files)
			}
			got := w.lines(l)
			if got == nil { // it has found damage
				got = w.lines(l)
			}
			if want := w.lines(w.start(memstore.NewFileCache())); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d: got %v, want %v", seed, step, got, want)
			}
		}
	}
}

func TestNeitherARestartNorANewAuthorHasOldChartsJudgedAgain(t *testing.T) {
	w, files := &ward{Fixture: historytest.New(t, "ann")}, memstore.NewFileCache()
	for n := range 50 {
		w.write(bed(n))
	}
	w.write(sample(bed(0)))
	w.lines(w.start(files))
	w.write(sample(bed(1)))
	w.Site.Change(roster.Change{Former: []roster.Assignment{{Line: 7, Ward: "North"}}})
	w.judged = 0
	if lines := w.lines(w.start(files)); len(lines) != 2 || w.judged != 3 {
		t.Errorf("%d charts were judged, and the list is %v", w.judged, lines)
	}
}

package logbook_test

import (
	"slices"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// write has phone 0 write a line about one patient of ward A, and be told that it is local.
func write(book *logbook.Book, line int, due float64, kind string) event.ID {
	id := event.ID{Phone: 1, Boot: 1, Counter: uint32(line)}
	w := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: kind, Body: []byte(`{"ward":"A"}`)}
	book.Wrote(workload.Event{Line: line, T: due, Write: w}, id, nil, true)
	book.Told(due, []phone.Notice{{ID: id, State: event.Local}})
	return id
}

type viewer map[event.ID]float64

func (v viewer) SeenAt(id event.ID, _ float64) float64 {
	if t, seen := v[id]; seen {
		return t
	}
	return logbook.Never
}

func TestAWriteThatNeverGotThereCountsWithItsWait(t *testing.T) {
	book := logbook.New(2)
	shown, hidden := write(book, 1, 10, "register"), write(book, 2, 20, "drug_dose")
	write(book, 3, 30, "note")
	write(book, 4, 40, "note")
	book.CutOff(4)
	book.Told(11, []phone.Notice{{ID: shown, State: event.Copied}})
	book.Told(25, []phone.Notice{{ID: hidden, State: event.Safe}})
	if got := logbook.WaitsOf(book.Protections(0, 50), 100); !slices.Equal(got, []float64{1, 5, 70}) {
		t.Errorf("the waits to be copied or safe are %v", got)
	}
	viewers := logbook.Viewers{"A": {1: viewer{shown: 12}}}
	if got := book.SeenWaits(0, 50, 100, viewers); !slices.Equal(got, []float64{2, 80}) {
		t.Errorf("the waits to be seen are %v; a stamp must not end one", got)
	}
}

func TestSafeWaitsLeaveOutAnExceptedPhone(t *testing.T) {
	book := logbook.New(2)
	write(book, 1, 10, "note")
	if got := book.SafeWaits(0, 50, func(phone int) bool { return phone == 1 }); !slices.Equal(got, []float64{40}) {
		t.Errorf("with another phone excepted, the waits are %v", got)
	}
	if got := book.SafeWaits(0, 50, func(phone int) bool { return phone == 0 }); len(got) > 0 {
		t.Errorf("with its own phone excepted, the waits are %v", got)
	}
}

func TestRecoveryIsWhenWaitsHaveBecomeSteadilyShort(t *testing.T) {
	for name, c := range map[string]struct {
		late func(due float64) bool
		want float64
	}{
		"none is late":            {func(float64) bool { return false }, 0},
		"a slow start":            {func(due float64) bool { return due <= 12 }, 12},
		"a relapse":               {func(due float64) bool { return due <= 12 || 30 <= due && due <= 31 }, 31},
		"one straggler":           {func(due float64) bool { return due <= 12 || due == 40 }, 12},
		"late until near the end": {func(due float64) bool { return due <= 50 }, logbook.Never},
	} {
		var attempts []logbook.Attempt
		for i := range 60 * 20 {
			a := logbook.Attempt{Due: float64(i) / 20, Done: float64(i)/20 + 1}
			if c.late(a.Due) {
				a.Done = logbook.Never
			}
			attempts = append(attempts, a)
		}
		if got := logbook.RecoveredAt(attempts, 0, 60, 2); got != c.want {
			t.Errorf("%s: recovered at %v, want %v", name, got, c.want)
		}
	}
}

func TestALostWritesAgeIsAsOfItsLastCopy(t *testing.T) {
	book := logbook.New(3)
	dose, photo, kept := write(book, 1, 10, "drug_dose"), write(book, 2, 50, "photo"), write(book, 3, 60, "photo")
	book.Told(15, []phone.Notice{{ID: dose, State: event.Copied}})
	book.Wrecked(logbook.Wreck{Phone: 0, T: 100, Outbox: []event.ID{dose, photo, kept}})
	book.Wrecked(logbook.Wreck{Phone: 1, T: 700, Carried: stretch.RangesOf(stretch.Only(dose))})
	book.Wrecked(logbook.Wreck{Phone: 2, T: 900})
	want := logbook.Losses{
		Text: logbook.Toll{Count: 1, Oldest: 690, LongestProtected: 685}, Pictures: logbook.Toll{Count: 1, Oldest: 50}, PicturesWritten: 2,
	}
	if got := book.Losses([]int32{1, 2}, 1000); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

package lists

import (
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/storage/store/memstore"
)

func TestOneListServesUntilTheHistoryChanges(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Hold(h.Seal(h.Stamp(3), run.Whole))
	l := New(h.History, clinic.Care{}, h.Signer().Secret, memstore.NewFileCache(), "")
	l.Ask(0, &clients.Session{Fenced: true}, &wire.AskList{}, 0)
	if !l.Due(time.Second) || len(l.Answers(time.Second)) > 0 {
		t.Fatal("the phone is not kept waiting for a first list")
	}
	s := report.NewSnapshot(h.History, report.Standing{}, nil, nil)
	job := l.Renew(l.Basis(0, "", 0, false), census.History{Stamps: s.Stamps(), Read: s.Charts(), Kin: s.Kin, Ward: s.Ward}, charts.Source{})
	l.Finish(time.Second, job())
	if answers := l.Answers(time.Second); len(answers) != 1 || answers[0].Same || answers[0].Build().Packed == nil {
		t.Fatalf("the answers are %+v", answers)
	}
	if !l.Confirm(time.Minute, l.Basis(0, "", 0, false)) {
		t.Error("the list would be made again, though nothing has changed")
	}
	h.Hold(h.Seal(h.Stamp(1), run.Whole))
	if l.Confirm(time.Minute, l.Basis(0, "", 0, false)) {
		t.Error("the list stands, though more has been written")
	}
}

func TestAListIsMadeAgainOnceAnAuthorIsKnown(t *testing.T) {
	h := historytest.New(t, "ann")
	h.Hold(h.Seal(h.Stamp(3), run.Whole))
	l := New(h.History, clinic.Care{}, h.Signer().Secret, memstore.NewFileCache(), "")
	s := report.NewSnapshot(h.History, report.Standing{}, nil, nil)
	l.Finish(time.Second, l.Renew(l.Basis(0, "", 0, false), census.History{Stamps: s.Stamps(), Read: s.Charts(), Kin: s.Kin, Ward: s.Ward}, charts.Source{})())
	h.Site.Change(roster.Change{Former: []roster.Assignment{{Line: 7, Ward: "North"}}})
	if l.Confirm(time.Minute, l.Basis(0, "", 0, false)) {
		t.Error("the list stands, though that author's patients are in another ward")
	}
}

func TestFewerListsAreKeptWhenTheyAreLong(t *testing.T) {
	for lines, want := range map[int]int{0: listsKept, 2000: listsKept, 62_000: 8, 600_000: 2} {
		var l Lister
		list := &census.List{Lines: make([]census.Line, lines)}
		for range 2 * listsKept {
			l.keep(list)
		}
		if len(l.lists) != want {
			t.Errorf("of lists with %d lines, %d are kept", lines, len(l.lists))
		}
	}
}

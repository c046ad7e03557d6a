package charts

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAChartIsNotFoldedOnlyWhereThatWouldChangeNoAnswer(t *testing.T) {
	const recent = 3
	s, entity := clinictest.New(), clinictest.Entity("P")
	s.Write(0, "P", "register", `{"ward":"A"}`)
	for n := range 6 {
		s.Now = s.Now.Add(time.Hour)
		s.Write(0, "P", "vitals", `{"pulse":%d}`, 70+n)
		s.Write(0, "P", "drug_dose", `{"drug":"cefazolin"}`)
	}
	for i := range s.Entries {
		s.Entries[i].Counts = []uint32{uint32(i + 1)}
	}
	chart := Chart{Entries: s.Entries}
	var spared []int
	for had := range len(s.Entries) + 1 {
		ask := wire.AskChart{Entity: entity, Recent: recent, Have: census.TallyOf(entity, s.Entries[:had])}
		if !lacksOnlyNews(ask, chart, clinic.Care{}) {
			continue
		}
		spared = append(spared, had)
		quick, folded := wire.Chart{Entity: entity}, wire.Chart{Entity: entity}
		abridge(&quick, chart, slices.Repeat([]bool{true}, len(s.Entries)), ask)
		abridge(&folded, chart, clinic.Care{}.Keep(entity, s.Entries, recent), ask)
		if !reflect.DeepEqual(quick, folded) {
			t.Errorf("a phone with %d entries is sent another answer", had)
		}
	}
	if want := []int{6, 7, 8, 9, 10, 11, 12, 13}; !slices.Equal(spared, want) {
		t.Errorf("the fold is spared for phones with %v entries, and not %v", spared, want)
	}
}

func TestAnEarlyAnswerNamesWhatThePhoneHasInOneSpan(t *testing.T) {
	s, entity := clinictest.New(), clinictest.Entity("P")
	var carried []event.Entry
	for n := range uint32(9) {
		s.Write(0, "P", "drug_dose", `{"drug":"cefazolin"}`)
		if s.Entries[n].Counts = []uint32{n + 1}; n%2 == 0 {
			carried = append(carried, s.Entries[n])
		}
	}
	out := wire.Chart{Entity: entity, Early: true}
	abridge(&out, Chart{Entries: carried}, slices.Repeat([]bool{true}, len(carried)), wire.AskChart{Have: census.TallyOf(entity, s.Entries[:7])})
	if want := census.TallyOf(entity, append(s.Entries[:7:7], s.Entries[8])); !reflect.DeepEqual(out.Tally.Held, want.Held) {
		t.Errorf("the answer names %v, and not just what the phone had or was sent, %v", out.Tally.Held, want.Held)
	}
}

// allFinished takes every record to be of care, and finished with.
type allFinished struct{ clinic.Care }

func (allFinished) Lapses(event.Entity, string) bool { return false }

func (allFinished) Keep(_ event.Entity, history []event.Entry, _ int) []bool {
	return make([]bool, len(history))
}

func TestPartOfAChartIsSentWithAllItsCareInARebuild(t *testing.T) {
	for lacking, want := range map[int]int{0: 0, 2: 3} {
		h := historytest.New(t, "ann")
		h.Hold(h.Seal(h.Stamp(5)[lacking:], run.Whole))
		source := Source{History: h.History, Site: report.Standing{State: report.Rebuilding}, Care: allFinished{}}
		answer, err := source.Answer(wire.AskChart{Entity: event.Entity{Type: "patient", Key: "P-1"}})()
		if err != nil {
			t.Fatal(err)
		}
		if sent, err := answer.Entries(); err != nil || len(sent) != want {
			t.Errorf("of a chart that lacks %d entries, %d are sent: %v", lacking, len(sent), err)
		}
	}
}

package charts

import (
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestInARebuildAChartBringsItsCareAndNewestNotesAndLeavesThePhoneBehindOnTheRest(t *testing.T) {
	const had, all = 10, 210
	patient := event.Entity{Type: "patient", Key: "P-1"}
	var entries []event.Entry
	for n := range uint32(all) {
		e := event.Entry{Position: event.Position{Term: 1<<32 | 14, Seq: n + 1}, Counts: []uint32{n + 1}}
		e.Event = event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: n + 1}, Kind: "note", Entities: []event.Entity{patient}, Body: []byte("{}")}
		if n%10 == 0 {
			e.Kind = "drug_dose"
		}
		entries = append(entries, e)
	}
	whole, have := census.TallyOf(patient, entries), census.TallyOf(patient, entries[:had])
	for _, want := range []int{(all-had)/10 + newestInRebuild, 0} { // an open chart is asked for again and again
		out := wire.Chart{Entity: patient, Early: true}
		abridgeEarly(&out, Chart{Entries: entries}, slices.Repeat([]bool{true}, all), wire.AskChart{Have: have}, clinic.Care{})
		sent, err := out.Entries()
		if err != nil || len(sent) != want {
			t.Fatalf("%d entries are sent, not %d: %v", len(sent), want, err)
		}
		if have = have.With(census.TallyOf(patient, sent)); have.Lacks(out.Tally) > 0 {
			t.Errorf("the answer counts %d entries that the phone has not been sent", have.Lacks(out.Tally))
		}
		if !slices.Equal(out.Stands, whole.Held) {
			t.Errorf("it vouches for the care of %v", out.Stands)
		}
	}
}

func TestInARebuildAChartThatIsAllPostsBringsOnlyItsNewestNotes(t *testing.T) {
	h := historytest.New(t, "ann")
	entries := h.Stamp(100)[2:] // the first have yet to come back
	h.Hold(h.Seal(entries, run.Whole))
	source := Source{History: h.History, Site: report.Standing{State: report.Rebuilding}, Care: clinic.Care{}}
	posts := wire.MarksOf([]event.Entry{{Event: entries[len(entries)-1].Event}})
	answer, err := source.Answer(wire.AskChart{Entity: entries[0].Entities[0], Recent: 1024, Unstamped: posts})()
	if err != nil {
		t.Fatal(err)
	}
	if sent, err := answer.Entries(); err != nil || len(sent) != newestInRebuild-1 || answer.Coded == nil {
		t.Errorf("%d entries are sent whole, or they are only deflated: %v", len(sent), err)
	}
}

package charts

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAPhoneThatKeepsAskingGetsAllThatItNeedsOfALongChart(t *testing.T) {
	patient := event.Entity{Type: "patient", Key: "P"}
	photo := fmt.Appendf(nil, `{"photo":"%01000000d"}`, 0)
	var whole []event.Entry
	for i := range 60_000 {
		e := event.Entry{Position: event.Position{Term: 1, Seq: uint32(i + 1)}, Counts: []uint32{uint32(i + 1)}}
		e.ID, e.Entities = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}, []event.Entity{patient}
		switch e.Kind, e.Body = "vitals", []byte(`{"pulse":80}`); {
		case i == 7:
			e.Body = []byte(`{"temp":39}`)
		case i%1500 == 1:
			e.Kind, e.Body = "photo", photo
		case i%100 == 2:
			e.Kind, e.Body = "drug_dose", []byte(`{"drug":"ketamine"}`)
		}
		whole = append(whole, e)
	}

	var have census.Tally
	got := map[event.Position]bool{}
	answers, peak := 0, 0
	for lacking := true; lacking && answers < 20; answers++ {
		long := newLongAnswer(wire.AskChart{Entity: patient, Have: have, Recent: 1024}, clinic.Care{})
		var chart Chart
		for page := range slices.Chunk(whole, 4096) {
			chart.Entries = long.thin(append(chart.Entries, page...))
			weight := 0
			for i := range chart.Entries {
				weight += chart.Entries[i].Weight()
			}
			peak = max(peak, weight)
		}
		out := wire.Chart{Entity: patient, Recent: 1024}
		abridge(&out, chart, clinic.Care{}.Keep(patient, chart.Entries, out.Recent), wire.AskChart{Have: have})
		long.account(&out, chart)
		sent, err := out.Entries()
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range sent {
			got[e.Position] = true
		}
		have, lacking = have.With(out.Tally), out.MayLack
	}

	for i, needed := range (clinic.Care{}).Keep(patient, whole, 1024) {
		if needed && !got[whole[i].Position] {
			t.Fatalf("the phone never got the %s at %v", whole[i].Kind, whole[i].Position)
		}
	}
	if behind := have.Lacks(census.TallyOf(patient, whole)); behind > 0 || answers > 8 || len(got) > 2000 || peak > 24<<20 {
		t.Errorf("after %d answers with %d entries it is %d behind; the peak was %d bytes", answers, len(got), behind, peak)
	}
}

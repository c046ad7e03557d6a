package census_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestASequelListsEveryChartInEveryWardThatMayNeedIt(t *testing.T) {
	chart := event.Entity{Type: "patient", Key: "P"}
	secret, err := trust.NewSecret(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	before := census.Tally{Held: event.Spans{{Term: 1, From: 1, To: 9}}}
	recalls := func(forCare bool) census.Recall {
		return func(event.Entity) (census.Tally, bool, error) { return before, forCare, nil }
	}
	for name, c := range map[string]struct {
		listed     bool
		kind, body string
		recall     census.Recall
		wards      []string
		ready      bool
		counted    int
	}{
		"a dose":                           {listed: true, kind: "drug_dose", body: `{}`, wards: []string{"A"}, ready: true, counted: 10},
		"a triage":                         {listed: true, kind: "triage", body: `{}`, wards: []string{"A"}, ready: true, counted: 10},
		"a discharge":                      {listed: true, kind: "discharge", body: `{}`, wards: []string{"A"}, ready: true, counted: 10},
		"a move":                           {listed: true, kind: "move", body: `{"ward":"C"}`, wards: []string{"A", "C"}, ready: true, counted: 10},
		"a move with no body":              {listed: true, kind: "move", counted: 9},
		"a note with no body":              {listed: true, kind: "note", wards: []string{"A"}, ready: true, counted: 9},
		"a correction":                     {listed: true, kind: "correction", body: `{}`, ready: true, counted: 10},
		"an arrival":                       {kind: "register", body: `{"ward":"C"}`, wards: []string{"B", "C"}, counted: 1},
		"an arrival whose past is to come": {kind: "register", body: `{}`, recall: recalls(false), counted: 1},
		"an arrival whose past has come":   {kind: "register", body: `{}`, recall: recalls(true), ready: true, counted: 10},
		"a dose for one who had left":      {kind: "drug_dose", body: `{}`, counted: 1},
		"and once their past has come":     {kind: "drug_dose", body: `{}`, recall: recalls(true), ready: true, counted: 10},
	} {
		base := &census.List{Header: census.Header{Held: event.Spans{{Term: 1, From: 1, To: 50}}}}
		if c.listed {
			base.Lines = []census.Line{{Entity: chart, Wards: []string{"A"}, Tally: before}}
		}
		e := event.Entry{Position: event.Position{Term: 2, Seq: 1}, Counts: []uint32{1}, Stamped: 1}
		e.ID, e.Time = event.ID{Phone: 1, Boot: 1, Counter: 1}, 1000
		if e.Entities, e.Kind = []event.Entity{chart}, c.kind; c.body != "" {
			e.Body = []byte(c.body)
		}
		holes := slices.DeleteFunc([]event.Entry{e}, func(e event.Entry) bool { return e.Body != nil })
		sequel := census.NewSequel(clinic.Care{}, base)
		sequel.Staffed = wardsOfPhones[1:]
		sequel.Add(&e, "B")
		list, err := sequel.Take(census.Edition{Term: 2, Number: 1}, event.Spans{e.Position.Span()}, holes, c.recall, secret)
		if err != nil {
			t.Fatal(err)
		}
		line, _ := list.Find(chart)
		counted := line.Tally.Held.Len() + line.Tally.Holes.Len()
		if !slices.Equal(line.Wards, c.wards) || list.Ready(chart) != c.ready || counted != c.counted || list.Judged().Len() != 51 {
			t.Errorf("%s: the line is %+v, within %+v", name, line, list.Limits)
		}
		if c.listed && (len(base.Lines[0].Wards) != 1 || base.Lines[0].Tally.Held.Len() != 9) {
			t.Errorf("%s: the base has changed", name)
		}
	}
}

package census_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func TestAChartThatIsStillBeingGatheredCostsTheNextListNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anyPatient := func() event.Entity { return event.Entity{Type: "patient", Key: fmt.Sprint(random.Uint32())} }
	recalled := map[event.Entity]bool{}
	recall := func(entity event.Entity) (census.Tally, bool, error) { return census.Tally{}, recalled[entity], nil }
	sequel := census.NewSequel(clinic.Care{}, &census.List{})
	var seq uint32
	register := func(ready bool) {
		seq++
		e := event.Entry{Position: event.Position{Term: 2, Seq: seq}, Counts: []uint32{1}}
		e.Entities, e.Kind, e.Body = []event.Entity{anyPatient()}, "register", []byte(`{}`)
		recalled[e.Entities[0]] = ready
		sequel.Add(&e, "A")
	}
	for range 2000 {
		register(random.IntN(2) == 0)
	}
	had := &census.List{}
	for round := range uint32(20) {
		register(round%2 == 0)
		if round > 0 {
			recalled[had.Lines[had.Limits.Gathering[random.IntN(len(had.Limits.Gathering))]].Entity] = true
		}
		list, err := sequel.Take(census.Edition{Term: 2, Number: round + 1}, event.Spans{{Term: 2, From: 1, To: seq}}, nil, recall, secret)
		if err != nil {
			t.Fatal(err)
		}
		changes := list.Since(had)
		if had, err = had.Apply(changes, secret.Key()); err != nil || !reflect.DeepEqual(had.Limits, list.Limits) {
			t.Fatalf("round %d: %v", round, err)
		}
		if bytes := len(pack.Deflate(pack.Encode(changes))); round > 0 && bytes > 300 {
			t.Fatalf("round %d takes %d bytes, with %d charts being gathered", round, bytes, len(list.Limits.Gathering))
		}
	}
}

func TestALineThatGrewUnderTwoServersIsNotSentAgain(t *testing.T) {
	chart := event.Entity{Type: "patient", Key: "P"}
	listOf := func(entries uint32) *census.List {
		line := census.Line{Entity: chart, Wards: []string{"A"}, Tally: census.Tally{Held: event.Spans{{Term: 1, From: 1, To: entries}}}}
		return &census.List{Header: census.Header{Edition: census.Edition{Term: 1, Number: entries}}, Lines: []census.Line{line}}
	}
	had, sequel := listOf(7), census.NewSequel(clinic.Care{}, listOf(9))
	e := event.Entry{Position: event.Position{Term: 2, Seq: 1}, Counts: []uint32{1}}
	e.Entities, e.Kind, e.Body = []event.Entity{chart}, "note", []byte(`{}`)
	sequel.Add(&e, "A")
	list, err := sequel.Take(census.Edition{Term: 2, Number: 1}, event.Spans{e.Position.Span()}, nil, nil, secret)
	if err != nil {
		t.Fatal(err)
	}
	changes := list.Since(had)
	if got, err := had.Apply(changes, secret.Key()); err != nil || len(changes.Lines) > 0 || got.Lines[0].Tally.Held.Len() != 10 {
		t.Errorf("%+v gives %+v, %v", changes, got, err)
	}
}

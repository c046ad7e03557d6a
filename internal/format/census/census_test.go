package census_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

var secret, _ = trust.NewSecret(rand.NewChaCha8([32]byte{}))

// A site takes lists of a story as it grows.
type site struct {
	*clinictest.Story
	t     *testing.T
	taker *census.Taker
	taken int // entries
}

func newTaker() *census.Taker {
	dependents, _ := sorted.Open(memstore.NewFileCache(), "dependents")
	return census.NewTaker(clinic.Care{}, dependents, nil)
}

func newSite(t *testing.T) *site {
	return &site{Story: clinictest.New(), t: t, taker: newTaker()}
}

func (s *site) round() census.Round {
	edition := census.Edition{Term: s.Entries[len(s.Entries)-1].Position.Term, Number: uint32(len(s.Entries))}
	index := s.SiteKin()
	kin := func(entity event.Entity) ([]event.Entity, error) { return index(entity), nil }
	return census.Round{History: census.History{Kin: kin, Stamps: s.Thin, Read: s.Thin, Ward: s.Ward, Wards: []string{"A", "B"}}, Edition: edition}
}

func (s *site) take(taker *census.Taker, round census.Round) *census.List {
	list, err := taker.Take(round, secret)
	if err != nil {
		s.t.Fatal(err)
	}
	return list
}

// next adds the new entries to the last list.
func (s *site) next() *census.List {
	round := s.round()
	round.Appended = s.Entries[s.taken:]
	s.taken = len(s.Entries)
	return s.take(s.taker, round)
}

// afresh reads every chart.
func (s *site) afresh() *census.List {
	round := s.round()
	round.Changed = slices.Values(s.Named())
	return s.take(newTaker(), round)
}

func (s *site) care(r *rand.Rand) {
	key := fmt.Sprint([]string{"P-", "P-", "P-", "p"}[r.IntN(4)], r.IntN(12))
	unit := fmt.Sprintf("G12349865432%d", r.IntN(6))
	switch n := r.IntN(24); {
	case n < 3:
		s.Write(1, key, "move", `{"ward":%q}`, []string{"A", "B", "theatre"}[n])
	case n < 6:
		s.Write(1, key, "discharge", `{}`)
	case n == 6:
		s.Write(1, key+" P-12", "merge", `{"into":"P-12"}`)
	case n == 7 && len(s.Entries) > 0:
		target := s.Entries[r.IntN(len(s.Entries))]
		s.Write(1, target.Entities[0].Key, "correction", `{"target":"%s"}`, target.ID)
	case n == 8:
		s.Write(1, unit, "blood_receive", `{"group":"B+","product":"red_cells"}`)
	case n == 9:
		s.Write(1, key+" "+unit, "transfusion", `{}`)
	case n == 10:
		s.Write(1, key, "register", `{"blood_group":"A+"}`)
	case n == 11 && r.IntN(4) == 0:
		s.NewTerm()
		fallthrough
	default:
		s.Write(1, key, "note", `{}`)
	}
}

func TestAListThatIsAddedToEqualsOneMadeAfreshAndCrossesAsChanges(t *testing.T) {
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 0))
		s := newSite(t)
		lists := []*census.List{{}}
		for range 30 {
			for range 1 + r.IntN(8) {
				s.care(r)
			}
			list := s.next()
			if want := s.afresh(); !reflect.DeepEqual(list, want) {
				t.Fatalf("seed %d: got %+v\nwant %+v", seed, list.Lines, want.Lines)
			}
			old := lists[r.IntN(len(lists))]
			var changes census.Changes
			if err := pack.Decode(pack.Encode(list.Since(old)), &changes); err != nil {
				t.Fatal(err)
			}
			if got, err := old.Apply(changes, secret.Key()); err != nil || !slices.Equal(pack.Encode(got), pack.Encode(list)) {
				t.Fatalf("seed %d: the changes gave %+v, %v", seed, got, err)
			}
			lists = append(lists, list)
		}
	}
}

func TestUndoingAMergeListsTheUnitThatWentToBothPatients(t *testing.T) {
	s := newSite(t)
	s.Write(1, "G1", "blood_receive", `{}`)
	merge := s.Write(1, "P-1 P-2", "merge", `{"into":"P-2"}`)
	s.Write(1, "P-1 G1", "transfusion", `{}`)
	s.Write(1, "P-2 G1", "transfusion", `{}`)
	listed := func(list *census.List) bool {
		return slices.ContainsFunc(list.Lines, func(line census.Line) bool { return line.Entity.Key == "G1" })
	}
	if listed(s.next()) {
		t.Fatal("a unit that one patient was given is in use")
	}
	s.Write(1, "P-1 P-2", "correction", `{"target":"%s"}`, merge)
	if !listed(s.next()) {
		t.Error("a unit that two patients were given is not in use")
	}
}

func TestAListNamesPatientsInCareAndUnitsInStock(t *testing.T) {
	s := newSite(t)
	s.Write(1, "P-1", "register", `{"ward":"A"}`)
	s.Write(1, "P-1", "allergy", "")
	s.Write(1, "P-2", "register", `{"ward":"B"}`)
	s.Write(1, "P-2", "discharge", `{}`)
	s.Write(1, "G1", "blood_receive", `{}`)
	s.Write(1, "G2", "blood_receive", `{}`)
	s.Write(1, "G2", "blood_discard", `{}`)
	var got []string
	for _, line := range s.afresh().Lines {
		got = append(got, fmt.Sprint(line.Entity.Key, line.Wards, line.Tally.Held.Len(), line.Tally.Holes.Len()))
	}
	if want := []string{"G1[] 1 0", "P-1[A] 1 1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestChangesThatWereNotSignedAreRefused(t *testing.T) {
	s := newSite(t)
	s.Write(1, "P-1", "register", `{"ward":"A"}`)
	old := s.next()
	s.Write(1, "P-1", "allergy", `{}`)
	s.Write(1, "P-2", "register", `{"ward":"A"}`)
	list := s.next()
	for name, spoil := range map[string]func(*census.Changes){
		"a count":       func(c *census.Changes) { c.Steps[0]++ },
		"a lost line":   func(c *census.Changes) { c.Lines = nil },
		"too few steps": func(c *census.Changes) { c.Steps = nil },
		"the heads":     func(c *census.Changes) { c.Header.Heads = event.Hash{} },
	} {
		changes := list.Since(old)
		spoil(&changes)
		if _, err := old.Apply(changes, secret.Key()); !errors.Is(err, census.ErrMismatch) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := old.Apply(list.Since(old), trust.Key{}); !errors.Is(err, census.ErrMismatch) {
		t.Errorf("another key: got %v", err)
	}
}

func TestEveryWardThatClaimsAPatientIsOnTheirLine(t *testing.T) {
	s := newSite(t)
	s.Write(1, "P-1", "register", `{}`)
	s.Offline(2)
	s.Write(1, "P-1", "move", `{"ward":"A"}`)
	s.Write(2, "P-1", "move", `{"ward":"B"}`)
	if got := s.afresh().Lines[0].Wards; !slices.Equal(got, []string{"A", "B"}) {
		t.Errorf("got %q", got)
	}
}

func TestATriageThatComesLateFromATagAddsItsWard(t *testing.T) {
	s := newSite(t)
	s.PhoneWards = map[event.PhoneID]string{1: "A", 2: "B"}
	s.Offline(2)
	s.Write(1, "P", "register", `{"ward":"A"}`)
	s.Write(1, "P", "discharge", `{}`)
	s.Write(1, "T", "drug_order", `{}`)
	s.Write(1, "T P", "merge", `{"into":"P"}`)
	s.next()
	s.Write(2, "T", "triage", `{"category":"red"}`)
	if got := s.next().Lines[0].Wards; !slices.Equal(got, []string{"(any that gives care)", "A", "B"}) {
		t.Errorf("the wards are %q", got)
	}
}

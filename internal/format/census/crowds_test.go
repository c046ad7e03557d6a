package census_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func bagNumbered(n int) string { return fmt.Sprintf("G000000000000-E%04dV00", n) }

// oneByOne judges each chart by itself, and gives it a kinship of its own. So a Taker sees no crowd.
type oneByOne struct{ clinic.Care }

func (c oneByOne) NewJudge() census.Judge       { return c }
func (oneByOne) HasSpellings(event.Entity) bool { return false }

func (c oneByOne) Use(entity event.Entity, history census.History) (census.Use, error) {
	use, err := c.Care.NewJudge().Use(entity, history)
	use.Family = nil
	return use, err
}

func TestACrowdIsListedAsItsChartsWouldBeOneByOne(t *testing.T) {
	const crowd = census.Crowd + 6
	r, s := rand.New(rand.NewPCG(1, 0)), newSite(t)
	for n := range crowd {
		s.Write(1, bagNumbered(n), "blood_receive", `{"group":"B+","product":"red_cells"}`)
		s.Write(1, fmt.Sprintf("Q-%d Q-%d", n, n+1), "merge", `{"into":"Q-%d"}`, n+1)
		if n >= 3 {
			s.Write(1, bagNumbered(n), "blood_discard", `{}`)
		}
	}
	for range 12 {
		for range 1 + r.IntN(3) {
			key := []string{fmt.Sprint("P-", r.IntN(2)), fmt.Sprint("Q-", r.IntN(crowd))}[r.IntN(2)]
			switch bag := bagNumbered(r.IntN(4)); r.IntN(6) {
			case 0:
				s.Write(1, key, "register", `{"blood_group":"A+","ward":%q,"admit":true}`, []string{"A", "B"}[r.IntN(2)])
			case 1:
				s.Write(1, key, "discharge", `{}`)
			case 2:
				s.Write(1, key+" "+bag, "transfusion", `{}`)
			case 3:
				s.Write(1, bag, "blood_discard", `{}`)
			case 4:
				s.Write(1, bagNumbered(crowd+r.IntN(2)), "blood_receive", `{}`)
			default:
				s.Write(1, key, "note", `{}`)
			}
		}
		round := s.round()
		round.Changed = slices.Values(s.Named())
		dependents, _ := sorted.Open(memstore.NewFileCache(), "dependents")
		if got, want := s.next(), s.take(census.NewTaker(oneByOne{}, dependents, nil), round); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v\nwant %+v", got.Lines, want.Lines)
		}
	}
}

func TestACrowdIsReadOnceAndKeptOnce(t *testing.T) {
	const bags, patients = 400, 100
	live := func() int {
		runtime.GC()
		runtime.GC() // which empties the pools
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	s := newSite(t)
	for n := range bags {
		s.Write(1, bagNumbered(n), "blood_receive", `{"group":"B+","product":"red_cells"}`)
	}
	round, reads := s.round(), 0
	round.Appended, s.taken = s.Entries, len(s.Entries)
	round.Read = func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		reads++
		return s.Thin(entity, thin)
	}
	if list := s.take(s.taker, round); len(list.Lines) != bags || reads > 2*bags {
		t.Fatalf("%d bags are listed, after %d reads", len(list.Lines), reads)
	}
	for n := range patients {
		s.Write(1, fmt.Sprint("P-", n), "register", `{"blood_group":"A+","admit":true}`)
		s.Write(1, fmt.Sprint("P-", n, " ", bagNumbered(n)), "transfusion", `{}`)
	}
	before := live()
	lines := len(s.next().Lines)
	if each := (live() - before) / patients; each > 10*bags || lines != bags+patients {
		t.Errorf("each patient takes %d bytes, in a list of %d", each, lines)
	}
	runtime.KeepAlive(s)
}

func TestAChangeToACrowdHasItsReadersJudgedAgain(t *testing.T) {
	s := newSite(t)
	for n := range census.Crowd + 1 {
		s.Write(1, bagNumbered(n), "blood_receive", `{"group":"A+","product":"red_cells"}`)
		if n > 0 {
			s.Write(1, bagNumbered(n), "blood_discard", `{}`)
		}
	}
	s.Write(1, "P-1", "register", `{"blood_group":"A+","admit":true}`)
	s.Write(1, "P-1 "+bagNumbered(0), "transfusion", `{}`)
	if lines := s.next().Lines; len(lines) != 1 {
		t.Fatalf("the list has %d lines", len(lines))
	}
	s.Write(1, bagNumbered(1), "note", `{}`)
	round, judged := s.round(), false
	round.Appended = s.Entries[s.taken:]
	round.Read = func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		judged = judged || entity.Key == "P-1"
		return s.Thin(entity, thin)
	}
	if s.take(s.taker, round); !judged {
		t.Error("the patient who was given one of the bags was not judged again")
	}
}

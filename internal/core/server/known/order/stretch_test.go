package order

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// A shelf stands for the pages that have been filed: the id at each position.
type shelf map[event.Position]event.ID

func (s shelf) seqs(id event.ID, wanted Stretch) (seqs []uint32) {
	id.Counter = wanted.From
	for at := wanted.Span.First(); at.Seq <= wanted.Span.To && id.Counter <= wanted.To; at.Seq++ {
		if s[at] == id {
			seqs = append(seqs, at.Seq)
			id.Counter++
		}
	}
	return seqs
}

// file gives an index one page as stretches.
func (s shelf) file(x *Index, page []event.Entry) {
	type found struct {
		id event.ID
		stretch
	}
	var all []*found
	last := map[event.ID]*found{}
	for _, e := range page {
		one := Stretch{From: e.ID.Counter, To: e.ID.Counter, Span: e.Position.Span()}
		f := last[e.ID.OfBoot()]
		if f == nil || !f.Precedes(one) {
			f = &found{id: e.ID, stretch: stretch{Stretch: one}}
			last[e.ID.OfBoot()], all = f, append(all, f)
		}
		f.Join(one)
		f.seqs = append(f.seqs, e.Position.Seq)
		x.Link(e.ID, e.After)
	}
	for _, f := range all {
		x.AddStretch(f.id, f.Stretch, f.seqs)
	}
	for _, e := range page {
		s[e.Position] = e.ID
	}
	for _, f := range all {
		x.File(f.id, f.Stretch)
	}
}

// bursts stamps three linked boots in bursts of consecutive counters, which now and then go back or skip ahead.
func bursts(r *rand.Rand, term event.Term) (entries []event.Entry) {
	var counters [3]int
	for range 60 {
		boot := r.IntN(len(counters))
		if r.IntN(6) == 0 {
			counters[boot] = max(0, counters[boot]+r.IntN(40)-25)
		}
		for range 1 + r.IntN(20) {
			counters[boot]++
			e := event.Entry{Position: event.Position{Term: term, Seq: uint32(len(entries) + 1)}}
			e.ID = event.ID{Phone: 1, Boot: uint64(boot + 1), Counter: uint32(counters[boot])}
			if boot > 0 && e.ID.Counter == 1 {
				e.After = event.ID{Phone: 1, Boot: uint64(boot), Counter: 30}
			}
			entries = append(entries, e)
		}
	}
	return entries
}

func TestFiledStretchesGiveTheAnswersOfSingleStamps(t *testing.T) {
	const pageSize = 16
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 4))
		entries := bursts(r, event.NewTerm(1, 0).WithPageSize(pageSize))
		pages := slices.Collect(slices.Chunk(entries, pageSize))
		filed := shelf{}
		x := NewIndexOn(filed.seqs)
		for _, n := range r.Perm(len(pages)) {
			if r.IntN(3) == 0 { // some of the page comes first
				filed.file(x, pages[n][r.IntN(len(pages[n])):])
			}
			if filed.file(x, pages[n]); r.IntN(4) == 0 {
				x.Order()
				x.loader.forget()
			}
		}
		want := map[event.ID][]event.Position{}
		for _, e := range entries {
			want[e.ID] = append(want[e.ID], e.Position)
		}
		for id, stamps := range want {
			if got := x.Stamps(id); !slices.Equal(got, stamps) {
				t.Fatalf("seed %d: %v is at %v, want %v", seed, id, got, stamps)
			}
		}
		got, plain := *x.Order(), *indexOf(entries).Order()
		if got.Revision = plain.Revision; !reflect.DeepEqual(got, plain) {
			t.Fatalf("seed %d: the orders differ", seed)
		}
	}
}

func TestAnOrderlyHistoryIsNeverReadFromItsSource(t *testing.T) {
	x := NewIndexOn(func(event.ID, Stretch) []uint32 { t.Fatal("the source was read"); return nil })
	id, term := event.ID{Phone: 1, Boot: 1, Counter: 500}, event.NewTerm(1, 0).WithPageSize(16)
	for page := range uint32(2 * mostPages) {
		s := Stretch{From: 10*page + 1, To: 10*page + 10, Span: event.Span{Term: term, From: 16*page + 1, To: 16*page + 15}}
		x.AddStretch(id, s, nil)
		x.File(id, s)
	}
	if kept := len(x.boots[id.OfBoot()].stretches); x.Order().AnyAway() || !x.Has(id) || kept != 2 {
		t.Errorf("it is kept as %d stretches, with the order %+v", kept, x.Order())
	}
}

package order

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// drawChart gives a few entries of a few boots, nearly in order. Their links, edges and notes may name anything.
func drawChart(random *rand.Rand) []event.Entry {
	anyID := func() event.ID {
		return event.ID{Phone: event.PhoneID(random.IntN(3)), Boot: 1 + random.Uint64N(3), Counter: 1 + random.Uint32N(5)}
	}
	entries := make([]event.Entry, 1+random.IntN(7))
	for i := range entries {
		e := &entries[i]
		e.ID, e.Position = anyID(), event.Position{Term: event.NewTerm(1, 0), Seq: uint32(10 + i)}
		somewhere := event.Position{Term: e.Position.Term, Seq: 9 + random.Uint32N(8)}
		if random.IntN(8) > 0 {
			e.Body = []byte("{}")
		}
		if random.IntN(3) == 0 {
			e.After = anyID()
			e.After.Phone = e.ID.Phone
		}
		switch random.IntN(30) {
		case 0:
			e.NoteOvertaken(event.PlaceAt(somewhere))
		case 1:
			e.NotePlace(event.PlaceAt(somewhere))
		case 2:
			e.NoteWrittenAfter(somewhere)
		case 3:
			e.NoteFollows([]event.ID{anyID(), anyID()}[random.IntN(2):])
		case 4:
			e.NoteLinkUnknown()
		case 5, 6, 7, 8, 9, 10, 11, 12:
			e.Fields = e.Fields.WithEdges(nil, []event.ID{anyID()})
		}
	}
	return entries
}

func TestWhatIsPlainlyInOrderIsLeftAloneByAnIndexToo(t *testing.T) {
	const draws = 200_000
	random, plain := rand.New(rand.NewPCG(1, 2)), 0
	for range draws {
		entries := drawChart(random)
		if !plainlyInOrder(entries) {
			continue
		}
		plain++
		if history := arrangeByIndex(slices.Clone(entries)); !reflect.DeepEqual(history, entries) {
			t.Fatalf("%+v is arranged as %+v", entries, history)
		}
	}
	if plain < draws/4 {
		t.Errorf("only %d of %d draws were plainly in order", plain, draws)
	}
}

// ordinaryChart is by 20 phones, each of which starts again after every fifth entry.
func ordinaryChart(n int) []event.Entry {
	entries := make([]event.Entry, n)
	for i := range entries {
		e, turn := &entries[i], uint32(i/20)
		e.ID = event.ID{Phone: event.PhoneID(1 + i%20), Boot: uint64(1 + turn/5), Counter: 1 + 7*(turn%5)}
		e.Position, e.Body = event.Position{Term: event.NewTerm(1, 0), Seq: uint32(1 + 9*i)}, []byte("{}")
		if e.ID.Counter == 1 && e.ID.Boot > 1 {
			e.After = entries[i-20].ID
		}
	}
	return entries
}

func TestAnOrdinaryChartIsArrangedWithNoIndex(t *testing.T) {
	entries := ordinaryChart(300)
	if made := testing.AllocsPerRun(5, func() { Arrange(entries) }); made > 30 {
		t.Errorf("it took %v allocations", made)
	}
}

func BenchmarkArrange(b *testing.B) {
	for _, n := range []int{30, 3000} {
		entries := ordinaryChart(n)
		for name, arrange := range map[string]func([]event.Entry) []event.Entry{"plainly": Arrange, "by index": arrangeByIndex} {
			b.Run(fmt.Sprint(n, " ", name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					arrange(entries)
				}
			})
		}
	}
}

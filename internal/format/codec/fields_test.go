package codec

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// withSampleFields gives most of some entries edges, and a few of them fields of every other shape.
func withSampleFields(entries []event.Entry, seed uint64) []event.Entry {
	s := &sampler{Rand: rand.New(rand.NewPCG(seed, 2)), odd: 0.1}
	some := func(before int) (ids []event.ID) {
		for range oneOf(s, 0, 0, 1, 1, 2, event.MaxEdges) {
			ids = append(ids, oneOf(s, entries[s.IntN(before+1)].ID, entries[s.IntN(len(entries))].ID, s.id()))
		}
		return ids
	}
	for i := range entries {
		f := event.Write{Replaces: some(i), Shown: some(i)}.Fields()
		if s.oddly() {
			f = f.With(oneOf[event.Tag](s, event.TagShown, 9, 255), string(s.noise(s.IntN(200))))
		}
		if s.IntN(3) == 0 {
			numbers := []uint64{math.MaxUint64, uint64(i), s.Uint64() >> s.IntN(64)}
			f = f.With(event.TagFormerPositions, string(event.AppendNumbers(nil, slices.Repeat(numbers, 1+s.IntN(4))...)))
		}
		entries[i].Fields = f
	}
	return entries
}

func TestFieldsComeBack(t *testing.T) {
	for seed := range uint64(120) {
		entries := withSampleFields(sample(seed, uint32(seed%3*500), 1+int(seed*seed%300), 0.05), seed)
		roundTrip(t, entries, Quick)
		if index, _ := roundTrip(t, entries, Best); len(entries) > 10 && index[0] != withFields {
			t.Errorf("seed %d: %d entries are in format %d", seed, len(entries), index[0])
		}
	}
}

func TestAnIndexWithNoFieldsKeepsItsFormat(t *testing.T) {
	if index := EncodeIndex(sample(1, 1, 50, 0), Best); index[0] != modelled {
		t.Errorf("it is in format %d", index[0])
	}
}

// withEdges gives a history the edges that an app writes. A triage, a move and a discharge replace the last of their
// sort. A dose names the last order and the last dose of its drug, and an order names the last order.
func withEdges(history []event.Entry) []event.Entry {
	history = slices.Clone(history)
	latest := map[[3]string]event.ID{}
	for i := range history {
		e := &history[i]
		key := func(sort string) [3]string {
			return [3]string{e.Entities[0].Key, sort, gjson.GetBytes(e.Body, "drug").Str}
		}
		var w event.Write
		sort := e.Kind
		switch e.Kind {
		case "move", "discharge", "register":
			sort = "place"
			fallthrough
		case "triage":
			w.Replaces = []event.ID{latest[key(sort)]}
		case "drug_dose", "drug_order":
			w.Shown = []event.ID{latest[key("drug_order")], latest[key(sort)]}
		}
		e.Fields = w.Fields()
		latest[key(sort)] = e.ID
	}
	return history
}

// BenchmarkEdges gives the size of a whole run, and the time to decode its index, without edges and with them.
func BenchmarkEdges(b *testing.B) {
	plain := wholeBenchHistory(b)
	for _, size := range []int{12, 400, 16384} {
		for edges, history := range [][]event.Entry{plain, withEdges(plain)} {
			history = history[len(history)-min(benchEntries, 160*size):]
			b.Run(fmt.Sprintf("%d/edges=%v", size, edges == 1), func(b *testing.B) {
				var indexes [][]byte
				bytes, named := 0, 0
				for run := range slices.Chunk(history, size) {
					parts := partsOf(run)
					indexes = append(indexes, EncodeIndex(run, Best))
					bytes += len(indexes[len(indexes)-1]) + len(EncodeBodies(parts[0], Best)) + len(EncodeBodies(parts[1], Best))
				}
				for i := range history {
					named += len(slices.Collect(history[i].Fields.Edges()))
				}
				var scratch Scratch
				for b.Loop() {
					for i, index := range indexes {
						if _, err := scratch.DecodeIndex(index, history[i*size].Position, size); err != nil {
							b.Fatal(err)
						}
					}
				}
				events := float64(len(history))
				b.ReportMetric(float64(bytes)/events, "bytes/event")
				b.ReportMetric(float64(named)/events, "edges/event")
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/events, "ns/event")
			})
		}
	}
}

package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/event"
)

func TestASqueezedChartComesBackExactlyInAnyOrderOfTermsAndPositions(t *testing.T) {
	terms := []event.Term{event.NewTerm(1, 7).WithPageSize(64), event.NewTerm(1<<30, 0).WithPageSize(1024)}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := make([]event.Entry, 1+random.IntN(100))
		var want, got []byte
		for i := range entries {
			e := &entries[i]
			e.Position = event.Position{Term: terms[random.IntN(2)], Seq: []uint32{1 + random.Uint32N(500), event.MaxSeq}[random.IntN(2)]}
			e.ID, e.Kind, e.Entities = event.ID{Phone: 1, Boot: 1, Counter: uint32(i + 1)}, "note", []event.Entity{{Type: "patient", Key: "P-1"}}
			e.Counts, e.Seen.All = []uint32{uint32(i + 1)}, event.Spans{{Term: terms[0], From: 1, To: 1 + random.Uint32N(500)}}
			if random.IntN(200) > 0 {
				e.Body = fmt.Appendf(nil, `{"n":%d}`, i)
			}
			want = e.Append(want)
		}
		var chart Chart
		chart.Squeeze(entries)
		back, err := chart.Entries()
		for i := range back {
			got = back[i].Append(got)
		}
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: %d entries of %d come back, or differ: %v", seed, len(back), len(entries), err)
		}
		if chart.Coded != nil {
			chart.Coded.Count++
			if _, err := chart.Entries(); err == nil {
				t.Fatalf("seed %d: a wrong count passes", seed)
			}
		}
	}
}

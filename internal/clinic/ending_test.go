package clinic

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/event"
)

// drawReadings makes a chart with holes, corrections of earlier and later entries, and clocks that are wrong both ways.
func drawReadings(r *rand.Rand, n int) (entries []event.Entry) {
	id := func(i int) event.ID { return event.ID{Phone: event.PhoneID(1 + i%3), Boot: 1, Counter: uint32(i + 1)} }
	for i := range n {
		term := event.Term(1 + i/70)
		e := event.Entry{Position: event.Position{Term: term, Seq: uint32(i + 1)}, Stamped: 1e9 + int64(i)*600}
		e.ID, e.Kind, e.Body = id(i), "reading", []byte(`{}`)
		e.Time = e.Stamped*1000 + []int64{0, 0, 1e7, -1e7, -1e9}[r.IntN(5)]
		if r.IntN(3) == 0 {
			e.Seen.All = event.Spans{{Term: term, From: 1, To: uint32(1 + r.IntN(i+1))}}
		}
		switch r.IntN(20) {
		case 0:
			e.Body = nil
		case 1, 2:
			e.Kind, e.Body = KindCorrection, fmt.Appendf(nil, `{"target":%q}`, id(r.IntN(n)))
		}
		entries = append(entries, e)
	}
	return entries
}

func TestAnEndingReadsAsTheEndOfTheWholeTimeline(t *testing.T) {
	read := func(entries []event.Entry, last int) (lines []string) {
		site := Site{Read: func(event.Entity) ([]event.Entry, error) { return entries, nil }}
		timeline, _ := site.Timeline(event.Entity{})
		for _, r := range timeline[len(timeline)-last:] {
			lines = append(lines, fmt.Sprint(r.ID, r.Struck, r.Written()))
		}
		return append(lines, site.Lacks(timeline, Doubt{}))
	}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		whole := drawReadings(r, 200)
		last := r.IntN(20)
		var ending []event.Entry
		for page := range slices.Chunk(whole, 1+r.IntN(60)) {
			ending = Ending(append(ending, page...), last)
		}
		if got, want := read(ending, last), read(whole, last); !slices.Equal(got, want) || len(ending) > len(whole)/2 {
			t.Fatalf("seed %d: %d entries give %q, want %q", seed, len(ending), got, want)
		}
	}
}

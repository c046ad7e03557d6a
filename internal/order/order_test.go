package order

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/event"
)

// stamps draws two phones' events over several boots, some forked, and stamps them zero to two times at random.
func stamps(r *rand.Rand) (entries []event.Entry, follows func(a, b event.ID) bool) {
	parent := map[event.ID]event.ID{}
	var events []event.Event
	for phone := range event.PhoneID(2) {
		var own []event.ID
		for boot := range uint64(1 + r.IntN(3)) {
			var last event.ID
			if len(own) > 0 {
				last = own[r.IntN(len(own))]
			}
			for counter := range uint32(1 + r.IntN(40)) {
				e := event.Event{ID: event.ID{Phone: phone + 1, Boot: boot, Counter: counter + 1}, Body: []byte("{}")}
				if parent[e.ID] = last; counter == 0 {
					e.After = last
				}
				events, own, last = append(events, e), append(own, e.ID), e.ID
			}
		}
	}
	for _, e := range events {
		for range max(r.IntN(3), 2-int(e.ID.Counter)) {
			entries = append(entries, event.Entry{Event: e})
		}
	}
	r.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for i := range entries {
		entries[i].Position = event.Position{Term: 1, Seq: uint32(i + 1)}
	}
	return entries, func(a, b event.ID) bool {
		for a = parent[a]; a.Counter != 0 && a != b; a = parent[a] {
		}
		return a == b
	}
}

func TestHistoryHasEachEventOnceAndNeverAfterALaterOne(t *testing.T) {
	for seed := range uint64(200) {
		entries, follows := stamps(rand.New(rand.NewPCG(seed, 0)))
		first := map[event.ID]event.Position{}
		for _, e := range slices.Backward(entries) {
			first[e.ID] = e.Position
		}
		history := Arrange(entries)
		if len(history) != len(first) {
			t.Fatalf("seed %d: %d events in the history, of %d", seed, len(history), len(first))
		}
		for i, e := range history {
			if e.Position != first[e.ID] {
				t.Fatalf("seed %d: %s is not at its earliest stamp", seed, e.ID)
			}
			for _, later := range history[i+1:] {
				if follows(e.ID, later.ID) {
					t.Fatalf("seed %d: %s comes before %s, which it follows", seed, e.ID, later.ID)
				}
			}
		}
	}
}

func TestOrderDoesNotDependOnArrival(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		entries, _ := stamps(r)
		x := NewIndex()
		for _, i := range r.Perm(len(entries)) {
			x.Add(entries[i].ID, entries[i].Position)
			x.Link(entries[i].ID, entries[i].After)
			x.Order()
		}
		same := func(a, b event.Entry) bool { return a.Position == b.Position }
		if !slices.EqualFunc(x.Order().Arrange(slices.Clone(entries)), Arrange(entries), same) {
			t.Fatalf("seed %d: two orders", seed)
		}
	}
}

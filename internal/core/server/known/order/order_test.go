package order

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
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
			for counter := range uint32(1 + r.IntN(chunkSize*5/4)) {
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
		entries = lose(r, entries)
		if seed%2 == 0 {
			mostlyInOrder(r, entries)
		}
		x := NewIndex()
		var arrived []event.Entry
		arrivals := r.Perm(len(entries))
		slices.Sort(arrivals[r.IntN(len(arrivals)):]) // from some point on, as they were stamped
		for _, i := range arrivals {
			x.Add(entries[i].ID, entries[i].Position)
			x.Link(entries[i].ID, entries[i].After)
			if x.Order(); seed%4 == 0 {
				arrived = append(arrived, entries[i])
				if got, want := x.Order(), indexOf(arrived).Order(); !maps.Equal(got.moves, want.moves) || !maps.Equal(got.Unplaced, want.Unplaced) {
					t.Fatalf("seed %d: the order is stale after %s", seed, entries[i].ID)
				}
			}
		}
		same := func(a, b event.Entry) bool { return a.Position == b.Position }
		if !slices.EqualFunc(x.Order().Arrange(slices.Clone(entries)), Arrange(slices.Clone(entries)), same) ||
			!maps.Equal(x.Order().Unplaced, indexOf(entries).Order().Unplaced) {
			t.Fatalf("seed %d: two orders", seed)
		}
	}
}

// lose drops some events altogether, the links between boots most often.
func lose(r *rand.Rand, entries []event.Entry) []event.Entry {
	return slices.DeleteFunc(entries, func(e event.Entry) bool { return r.IntN(10) == 0 || e.ID.Counter == 1 && r.IntN(2) == 0 })
}

// mostlyInOrder gives the positions out again, so that each boot's stamps rise with its counters.
func mostlyInOrder(r *rand.Rand, entries []event.Entry) {
	starts := []uint32{r.Uint32N(60), r.Uint32N(60), r.Uint32N(60)}
	slices.SortFunc(entries, func(a, b event.Entry) int {
		return cmp.Compare(starts[a.ID.Boot]+a.ID.Counter, starts[b.ID.Boot]+b.ID.Counter)
	})
	for i := range entries {
		entries[i].Position.Seq = uint32(i + 1)
	}
}

func indexOf(entries []event.Entry) *Index {
	x := NewIndex()
	for _, e := range entries {
		x.Add(e.ID, e.Position)
		x.Link(e.ID, e.After)
	}
	return x
}

func TestWhatIsPlacedIsInOrderWhateverIsMissing(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		entries, follows := stamps(r)
		entries = lose(r, entries)
		o := indexOf(entries).Order()
		history := o.Arrange(entries)
		chart := slices.DeleteFunc(slices.Clone(history), func(event.Entry) bool { return r.IntN(8) > 0 })
		doubts := o.Doubts(chart)
		for _, sure := range [][]event.Entry{
			slices.DeleteFunc(history, func(e event.Entry) bool { return !o.Placed(&e) }),
			slices.DeleteFunc(chart, func(e event.Entry) bool { return doubts.Has(e.Position) }),
		} {
			for i, e := range sure {
				if j := slices.IndexFunc(sure[i:], func(later event.Entry) bool { return follows(e.ID, later.ID) }); j >= 0 {
					t.Fatalf("seed %d: %s comes before %s, which it follows", seed, e.ID, sure[i+j].ID)
				}
			}
		}
	}
}

func TestOnlyAnUnlinkedBootBeforeAnotherIsInDoubt(t *testing.T) {
	id := func(boot uint64, counter uint32) event.ID { return event.ID{Phone: 1, Boot: boot, Counter: counter} }
	for name, c := range map[string]struct {
		events   []event.Event
		unplaced int
	}{
		"the start is missing":            {[]event.Event{{ID: id(1, 5)}, {ID: id(2, 1), After: id(1, 5)}}, 0},
		"the newest link is missing":      {[]event.Event{{ID: id(1, 1)}, {ID: id(2, 2)}}, 0},
		"a first boot is stamped late":    {[]event.Event{{ID: id(2, 2)}, {ID: id(1, 1)}, {ID: id(2, 3)}}, 1},
		"a whole boot between is missing": {[]event.Event{{ID: id(3, 1), After: id(2, 4)}, {ID: id(3, 2)}, {ID: id(1, 1)}}, 2},
	} {
		var entries []event.Entry
		for i, e := range c.events {
			entries = append(entries, event.Entry{Event: e, Position: event.Position{Term: 1, Seq: uint32(i + 1)}})
		}
		o := indexOf(entries).Order()
		if n := len(slices.DeleteFunc(entries, func(e event.Entry) bool { return o.Placed(&e) })); n != c.unplaced {
			t.Errorf("%s: %d entries are unplaced, want %d", name, n, c.unplaced)
		}
	}
}

func TestBootsThatAreLinkedToEachOtherAreInOrderThoughTheirStartIsMissing(t *testing.T) {
	id := func(boot uint64, counter uint32) event.ID { return event.ID{Phone: 1, Boot: boot, Counter: counter} }
	var entries []event.Entry
	for i, e := range []event.Event{{ID: id(2, 7)}, {ID: id(3, 1), After: id(2, 7)}, {ID: id(9, 4)}} {
		entries = append(entries, event.Entry{Event: e, Position: event.Position{Term: 1, Seq: uint32(i + 1)}})
	}
	o := indexOf(entries).Order()
	if linked, all := o.Doubts(entries[:2]), o.Doubts(entries); linked.Len() != 0 || all.Len() != 2 {
		t.Errorf("the doubts are %v in a chart of the linked boots, and %v in one of all three", linked, all)
	}
}

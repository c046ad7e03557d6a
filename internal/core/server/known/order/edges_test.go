package order

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// drawOutage gives some phones' writes in the order of their writing. They restart now and then, and name earlier writes, or
// any at all if they forge. Half the draws are stamped phone by phone, and half in any order.
func drawOutage(random *rand.Rand, forged bool) []event.Entry {
	entries := make([]event.Entry, 40)
	last := map[event.PhoneID]event.ID{}
	for i := range entries {
		e, phone := &entries[i], event.PhoneID(1+random.IntN(5))
		if e.ID = last[phone]; e.ID.Counter == 0 || random.IntN(5) == 0 {
			e.ID, e.After = event.ID{Phone: phone, Boot: uint64(i)}, e.ID
		}
		e.ID.Counter++
		last[phone] = e.ID
	}
	for i := range entries {
		known := entries[:i]
		if forged && i%10 == 0 {
			known = entries
		}
		for range min(random.IntN(3), len(known)) {
			entries[i].Fields = entries[i].Fields.WithEdges(nil, append(entries[i].Fields.Shown(), known[random.IntN(len(known))].ID))
		}
	}
	turns := random.Perm(len(entries))
	if random.IntN(2) == 0 {
		slices.SortFunc(turns, func(a, b int) int { return entries[a].ID.Compare(entries[b].ID) })
	}
	for seq, i := range turns {
		entries[i].Position = event.Position{Term: event.NewTerm(1, 0), Seq: uint32(seq + 1)}
	}
	return entries
}

func listedIDs(o *Order, entries []event.Entry) (ids []event.ID) {
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b event.Entry) int { return o.Compare(a.Position, b.Position) }) {
		ids = append(ids, e.ID)
	}
	return ids
}

func listedAtOnce(entries []event.Entry) []event.ID {
	x := NewIndex()
	for i := range entries {
		x.AddEntry(&entries[i])
	}
	return listedIDs(x.Order(), entries)
}

func TestARecordIsListedAfterAllThatItsAuthorWasShown(t *testing.T) {
	for seed := range uint64(300) {
		forged := seed%3 == 0
		entries := drawOutage(rand.New(rand.NewPCG(seed, 1)), forged)
		listed := listedAtOnce(entries)
		last := map[event.PhoneID]event.ID{}
		for _, e := range entries {
			causes := []event.ID{last[e.ID.Phone]}
			if last[e.ID.Phone] = e.ID; !forged {
				causes = append(causes, e.Fields.Shown()...)
			}
			for _, cause := range causes {
				if slices.Index(listed, e.ID) < slices.Index(listed, cause) {
					t.Fatalf("seed %d: %v is listed before %v", seed, e.ID, cause)
				}
			}
		}
	}
}

func TestEdgesGiveOneOrderHoweverTheirEntriesCome(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		entries := drawOutage(random, seed%3 == 0)
		random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		x := NewIndex()
		for i := range entries {
			earlier := x.Order()
			was := listedIDs(earlier, entries[:i])
			x.AddEntry(&entries[i])
			if got, want := listedIDs(x.Order(), entries[:i+1]), listedAtOnce(entries[:i+1]); !slices.Equal(got, want) {
				t.Fatalf("seed %d: one by one they give\n%v, and at once\n%v", seed, got, want)
			}
			if !slices.Equal(was, listedIDs(earlier, entries[:i])) {
				t.Fatalf("seed %d: an order has changed since it was given", seed)
			}
		}
	}
}

// BenchmarkFollowingEdges takes in a day with no server at six wards, phone by phone, and asks for the order after each batch.
func BenchmarkFollowingEdges(b *testing.B) {
	const phones, ward, each = 180, 30, 2200
	for name, batch := range map[string]uint32{"batches": 1100, "at once": phones * each} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				random, x := rand.New(rand.NewPCG(1, 3)), NewIndex()
				for n := range uint32(phones * each) {
					id := event.ID{Phone: event.PhoneID(1 + n/each), Boot: 1, Counter: 1 + n%each}
					colleague := event.PhoneID(1 + n/each/ward*ward + random.Uint32N(ward))
					x.Add(id, event.Position{Term: event.NewTerm(1, 0).WithPageSize(event.MaxPageSize), Seq: n + 1})
					x.AddCause(Cause{id, event.ID{Phone: colleague, Boot: 1, Counter: id.Counter - 1}})
					if (n+1)%batch == 0 {
						x.Order()
					}
				}
			}
		})
	}
}

package order

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/event"
)

func TestARecordIsListedAfterAllThatItsAuthorWasShown(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var entries []event.Entry
		counters := map[event.PhoneID]uint32{}
		for i := range 30 {
			phone := event.PhoneID(1 + random.IntN(4))
			counters[phone]++
			e := event.Event{ID: event.ID{Phone: phone, Boot: 1, Counter: counters[phone]}}
			if i > 0 && random.IntN(2) == 0 {
				e.Fields = e.Fields.WithEdges(nil, []event.ID{entries[random.IntN(i)].ID})
			}
			entries = append(entries, event.Entry{Event: e})
		}
		at := map[event.ID]event.Position{}
		for i, seq := range random.Perm(len(entries)) {
			entries[i].Position = event.Position{Term: 1, Seq: uint32(seq + 1)}
			at[entries[i].ID] = entries[i].Position
		}
		atOnce, piecemeal := NewIndex(), NewIndex()
		for i, other := range random.Perm(len(entries)) {
			atOnce.AddEntry(&entries[i])
			piecemeal.AddEntry(&entries[other])
			piecemeal.Order()
		}
		for _, e := range entries {
			if atOnce.Order().Place(e.Position) != piecemeal.Order().Place(e.Position) {
				t.Fatalf("seed %d: two servers disagree on the place of %v", seed, e.ID)
			}
			previous := e.ID
			previous.Counter--
			for _, cause := range append(e.Fields.Shown(), previous) {
				if atOnce.Order().Compare(at[cause], e.Position) >= 0 {
					t.Fatalf("seed %d: %v is listed before %v", seed, e.ID, cause)
				}
			}
		}
	}
}

package order

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

// chunkSize is the unit in which the tests draw the lengths of boots.
const chunkSize = 64

// A long boot spans many stretches and several terms. Its stamps come in pages, in any order, and a few are out of place.
func TestALongBootMovesWhatAPlainWalkWould(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 3))
		positions := make([]event.Position, 1+r.IntN(6*chunkSize))
		for i := range positions {
			positions[i] = event.Position{Term: event.Term(1 + i/100), Seq: uint32(1 + i%100)}
		}
		for range r.IntN(3) {
			cut := min(len(positions), chunkSize*r.IntN(5)+r.IntN(2)*r.IntN(chunkSize))
			slices.Reverse(positions[:cut])
			slices.Reverse(positions[cut:])
			slices.Reverse(positions)
		}
		x := NewIndex()
		added := map[uint32]event.Position{}
		const pageSize = 32
		for _, page := range r.Perm(len(positions)/pageSize + 1) {
			for i := page * pageSize; i < min(len(positions), (page+1)*pageSize); i++ {
				counter := uint32(chunkSize + i)
				added[counter] = positions[i]
				x.Add(event.ID{Phone: 1, Boot: 1, Counter: counter}, positions[i])
			}
			if got, want := x.Order().moves, plainMoves(added); !maps.Equal(got, want) {
				t.Fatalf("seed %d: %d entries move, want %d", seed, len(got), len(want))
			}
		}
		for counter, want := range added {
			if got, _ := x.First(event.ID{Phone: 1, Boot: 1, Counter: counter}); got != want {
				t.Fatalf("seed %d: counter %d is at %v, want %v", seed, counter, got, want)
			}
		}
	}
}

func plainMoves(stamps map[uint32]event.Position) map[event.Position]event.Place {
	moves := map[event.Position]event.Place{}
	floor := never
	for _, counter := range slices.Backward(slices.Sorted(maps.Keys(stamps))) {
		if at := stamps[counter]; at.Before(floor) {
			floor = at
		} else {
			moves[at] = event.Place{Position: floor, Rank: uint64(counter)}
		}
	}
	return moves
}

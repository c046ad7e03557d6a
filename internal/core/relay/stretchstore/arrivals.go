package stretchstore

import (
	"encoding/binary"
	"math"
	"slices"

	"lifeboat/internal/format/stretch"
)

// A thief can give a write any time, but cannot change when its holder took it. So each stretch remembers when its writes
// came, and a server that has lost a phone believes those that came before then.

const (
	arrivalBytes = 12
	// mostArrivals bounds what one stretch remembers. Beyond it, the two closest in time count as the later.
	mostArrivals = 8
)

// An arrival says that the writes after the previous arrival's, up to a counter, had come by a time.
type arrival struct {
	Through uint32
	Wall    int64 // by the holder's clock, in Unix milliseconds
}

// arrivals is a stretch's, in order of counter, as they are in its key.
type arrivals string

func packArrivals(list ...arrival) arrivals {
	packed, _ := binary.Append(nil, binary.BigEndian, list) // every field has a fixed size, so it cannot fail
	return arrivals(packed)
}

// eachArrival yields the stretch's writes in parts, each with a time by which it had come. 0.8.0 stored only Taken.
func (it Item) eachArrival(yield func(stretch.Range, int64) bool) {
	list := make([]arrival, len(it.came)/arrivalBytes)
	if _, err := binary.Decode([]byte(it.came), binary.BigEndian, list); err != nil || len(list) == 0 {
		list = []arrival{{it.IDs.To, it.Taken}}
	}
	part := it.IDs
	for _, a := range list {
		if part.To = min(a.Through, it.IDs.To); part.From <= part.To {
			if !yield(part, a.Wall) {
				return
			}
			part.From = part.To + 1
		}
	}
}

// earliestArrivals gives each of some writes the earliest time that any of some stretches has for it.
func earliestArrivals(ids stretch.Range, items []Item) arrivals {
	walls := slices.Repeat([]int64{math.MaxInt64}, ids.Len())
	for _, it := range items {
		for part, wall := range it.eachArrival {
			for n := max(part.From, ids.From); n <= min(part.To, ids.To); n++ {
				walls[n-ids.From] = min(walls[n-ids.From], wall)
			}
		}
	}
	var list []arrival
	for i, wall := range walls {
		if i+1 == len(walls) || walls[i+1] != wall {
			list = shortened(append(list, arrival{ids.From + uint32(i), wall}))
		}
	}
	return packArrivals(list...)
}

// shortened may make a write seem to have come later than it did, and never earlier.
func shortened(list []arrival) []arrival {
	if len(list) <= mostArrivals {
		return list
	}
	gap := func(i int) int64 { return max(list[i+1].Wall-list[i].Wall, list[i].Wall-list[i+1].Wall) }
	closest := 0
	for i := range len(list) - 1 {
		if gap(i) < gap(closest) {
			closest = i
		}
	}
	list[closest+1].Wall = max(list[closest].Wall, list[closest+1].Wall)
	return slices.Delete(list, closest, closest+1)
}

// CameBy names the writes that were here by a time on the holder's clock. It leaves out any id that may have two writes:
// a rival's, or a locked write's that came again later, since the two could not be compared.
func (s *Store) CameBy(wall int64) stretch.Ranges {
	var early, locked, late, rivals []stretch.Range
	for _, it := range s.items {
		if it.Rival {
			rivals = append(rivals, it.IDs)
		}
		for part, came := range it.eachArrival {
			switch {
			case came > wall:
				late = append(late, part)
			case it.Locked:
				locked = append(locked, part)
			default:
				early = append(early, part)
			}
		}
	}
	unrepeated := stretch.RangesOf(locked...).Minus(stretch.RangesOf(late...))
	return stretch.RangesOf(early...).Union(unrepeated).Minus(stretch.RangesOf(rivals...))
}

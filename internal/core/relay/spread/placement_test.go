package spread

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/model/event"
)

// holdersOf counts, by ward, the phones on which an author is placed.
func holdersOf(author event.PhoneID, wardOf map[event.PhoneID]string) (byWard map[string]int, holders map[event.PhoneID]bool) {
	byWard, holders = map[string]int{}, map[event.PhoneID]bool{}
	p := placeOn(wardOf)
	for phone, ward := range wardOf {
		if p.takes(phone)(author, 0) {
			byWard[ward]++
			holders[phone] = true
		}
	}
	return byWard, holders
}

func TestEachAuthorIsOnEnoughPhonesOfEveryWardAndStaysThere(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		wardOf := map[event.PhoneID]string{}
		wards := 1 + random.IntN(15)
		for range 1 + random.IntN(250) {
			wardOf[event.PhoneID(random.Uint32())] = fmt.Sprint(min(random.IntN(wards), random.IntN(wards))) // of uneven sizes
		}
		author := event.PhoneID(random.Uint32())
		byWard, before := holdersOf(author, wardOf)
		if n := len(before); n < min(Copies, len(wardOf)) || n > max(Copies, leastInWard*wards) {
			t.Fatalf("seed %d: %d of %d phones in %d wards", seed, n, len(wardOf), wards)
		}
		for _, ward := range wardOf {
			if byWard[ward] == 0 {
				t.Fatalf("seed %d: ward %s has no copy", seed, ward)
			}
		}
		wardOf[event.PhoneID(random.Uint32())] = "0"
		_, after := holdersOf(author, wardOf)
		if maps.DeleteFunc(after, func(phone event.PhoneID, _ bool) bool { return before[phone] }); len(after) > 2 {
			t.Fatalf("seed %d: one newcomer brought %d new holders", seed, len(after))
		}
	}
}

func TestSlowPhonesAreSparedOnlyWhereTheirWardCanDoWithoutThem(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		wardOf, slow, fast := map[event.PhoneID]string{}, map[event.PhoneID]bool{}, map[string]int{}
		wards, slowShare := 1+random.IntN(8), random.Float64()
		var author event.PhoneID
		for range 1 + random.IntN(250) {
			author = event.PhoneID(random.Uint32())
			wardOf[author], slow[author] = fmt.Sprint(random.IntN(wards)), random.Float64() < slowShare
			if !slow[author] {
				fast[wardOf[author]]++
			}
		}
		want, _ := holdersOf(author, wardOf)
		got, all, p := map[string]int{}, placeOn(wardOf), placeOn(wardOf).sparing(slow)
		for phone, ward := range wardOf {
			if !p.takes(phone)(author, 0) {
				continue
			}
			if got[ward]++; slow[phone] && fast[ward] > max(len(all.phones[ward])/2, Copies) {
				t.Fatalf("seed %d: a slow phone has a copy, beside %d fast ones", seed, fast[ward])
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("seed %d: the wards have %v copies, and would have had %v", seed, got, want)
		}
	}
}

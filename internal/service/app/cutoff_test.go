package app

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// In each hour a fifth of the staff walk out of reach with the app open, alone or with up to two colleagues. None comes back.
func TestStaffWhoWalkOutOfReachAreNotASplitNetwork(t *testing.T) {
	const phones, shift, shifts = 180, 12 * time.Hour, 200
	random := rand.New(rand.NewPCG(1, 1))
	warned := 0
	for range shifts {
		var times []int64
		for len(times) < phones/5*int(shift/time.Hour) {
			left := random.Int64N(shift.Milliseconds())
			for range 1 + random.IntN(3) {
				times = append(times, left+random.Int64N(5000))
			}
		}
		if slices.Sort(times); cutOff(times, phones) {
			warned++
		}
	}
	if warned > 0 {
		t.Errorf("%d of %d shifts had a warning", warned, shifts)
	}
	if tent := slices.Repeat([]int64{1000}, phones/6/2); !cutOff(tent, phones) {
		t.Error("half of one ward's phones were lost at once, with no warning")
	}
}

package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestABusyHostMakesFewPhonesLookSlow(t *testing.T) {
	const chunk = 4 << 10
	random, w, speeds := rand.New(rand.NewPCG(1, 1)), &Window{}, make([]Speed, 90)
	slow := func(phone int) bool { return phone%9 == 0 }
	for turn := range 40 * len(speeds) {
		phone := turn / 10 % len(speeds)
		gap := 400 * chunk * time.Nanosecond
		if slow(phone) {
			gap *= 10
		}
		if random.IntN(4) > 0 && !slow(phone) { // the host reads three pairs in four together, and the fourth late
			gap = 0
		} else if !slow(phone) {
			gap *= 4
		}
		w.measure(&speeds[phone], gap, chunk, true)
	}
	for phone := range speeds {
		if slowness := w.Slowness(&speeds[phone]); slowness > 1 != slow(phone) {
			t.Errorf("phone %d has a slowness of %.1f", phone, slowness)
		}
	}
}

// push sends a page to one phone that takes so long over each byte and each answer, and returns its largest grant.
func push(w *Window, now *time.Duration, speed *Speed, perByte, answer time.Duration) (largest int) {
	t := w.Start(*now, speed, 400<<10)
	defer w.End(t)
	for !t.Done() {
		var grants []int
		for n := w.Grant(*now, t, true); n > 0; n = w.Grant(*now, t, true) {
			grants, largest = append(grants, n), max(largest, n)
		}
		*now += answer
		for _, n := range grants {
			*now += time.Duration(n) * perByte
			w.Arrived(*now, t, n, Unknown)
		}
	}
	return largest
}

func TestTransfersToPhonesRankThemAndPaceNothing(t *testing.T) {
	w, now := &Window{}, time.Second
	var fast, slow, far Speed
	push(w, &now, &fast, 400, 5*time.Millisecond)
	push(w, &now, &slow, 4000, 5*time.Millisecond)
	push(w, &now, &far, 400, 200*time.Millisecond)
	if !fast.Measured() || w.Slowness(&fast) > 1 || w.Slowness(&slow) == 1 {
		t.Errorf("slowness %.1f for the fast phone, and %.1f for the slow", w.Slowness(&fast), w.Slowness(&slow))
	}
	if grant := push(w, &now, &far, 400, 200*time.Millisecond); grant <= minGrant {
		t.Errorf("a phone that is only slow to answer gets grants of %d bytes", grant)
	}
}

func TestWhereMostPhonesAreSlowUntriedOnesComeFirst(t *testing.T) {
	for perByte, want := range map[time.Duration]int{400: 2, 4000: 0} {
		w, usual, quick := &Window{}, Speed{}, Speed{}
		w.measure(&usual, 4096*perByte, 4096, true)
		w.measure(&quick, 4096*perByte/2, 4096, true)
		if got := [3]int{w.Rank(&quick), w.Rank(&usual), w.Rank(&Speed{})}; got != [3]int{0, 1, want} {
			t.Errorf("at %v a byte, a quick, a usual and an untried phone rank %v", perByte, got)
		}
	}
}

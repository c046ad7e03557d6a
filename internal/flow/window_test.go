package flow

import (
	"slices"
	"testing"
	"time"
)

type chunk struct {
	at       time.Duration
	transfer *Transfer
	bytes    int
}

const endless = 1 << 30

// pull runs endless transfers with phones of the given speeds through one first-in first-out channel for ten
// seconds. It returns the share of the time that the channel was busy, and the longest queue after the first second.
// The size is Unknown for uploads, and endless for downloads.
func pull(w *Window, size int, roundTrip time.Duration, speeds []Speed, mbits []float64) (busy float64, queue time.Duration) {
	const end = 10 * time.Second
	var transfers []*Transfer
	for i := range speeds {
		if speeds[i].trip == 0 {
			w.Greeted(0, &speeds[i], roundTrip)
		}
		transfers = append(transfers, w.Start(0, &speeds[i], size))
	}
	var air []chunk
	var now, free, used time.Duration
	for turn := 0; now < end; turn++ {
		for _, greedy := range []bool{false, true} {
			for k := range transfers {
				i := (k + turn) % len(transfers)
				for n := w.Grant(now, transfers[i], greedy); n > 0; n = w.Grant(now, transfers[i], greedy) {
					if now > time.Second {
						queue = max(queue, free-now-roundTrip)
					}
					for _, half := range []int{n / 2, n - n/2} {
						took := time.Duration(float64(half) * 8000 / mbits[i])
						free, used = max(free, now+roundTrip)+took, used+took
						air = append(air, chunk{free, transfers[i], half})
					}
				}
			}
		}
		now = air[0].at
		w.Arrived(now, air[0].transfer, air[0].bytes, endless)
		air = air[1:]
	}
	return float64(used) / float64(free), queue
}

func TestWindowFillsAChannelAndKeepsItsQueueShort(t *testing.T) {
	for _, c := range []struct {
		mbit             float64
		roundTrip, queue time.Duration
	}{
		{2, 5 * time.Millisecond, 80 * time.Millisecond},
		{20, 5 * time.Millisecond, 40 * time.Millisecond},
		{20, 200 * time.Millisecond, 100 * time.Millisecond},
		{300, 5 * time.Millisecond, 40 * time.Millisecond},
	} {
		for _, size := range []int{Unknown, endless} {
			busy, queue := pull(&Window{}, size, c.roundTrip, make([]Speed, 3), slices.Repeat([]float64{c.mbit}, 3))
			if least := 0.97 - 8*c.roundTrip.Seconds()/10; busy < least || queue > c.queue {
				t.Errorf("%+v, size %d: busy %.3f of the time, with a queue of %v", c, size, busy, queue)
			}
		}
	}
}

func TestAGentleWindowKeepsAShorterQueue(t *testing.T) {
	queueOf := func(w *Window) time.Duration {
		_, queue := pull(w, Unknown, 5*time.Millisecond, make([]Speed, 3), []float64{20, 20, 20})
		return queue
	}
	if usual, gentle := queueOf(&Window{}), queueOf(&Window{Gentle: true}); gentle > usual*2/3 {
		t.Errorf("a queue of %v, against the usual %v", gentle, usual)
	}
}

func TestASlowPhoneIsSpotted(t *testing.T) {
	w, speeds := &Window{}, make([]Speed, 3)
	_, queue := pull(w, Unknown, 5*time.Millisecond, speeds, []float64{2, 20, 20})
	if w.Slowness(&speeds[0]) < 5 || w.Slowness(&speeds[1]) != 1 || queue > 60*time.Millisecond {
		t.Fatalf("slowness %.1f and %.1f, queue %v", w.Slowness(&speeds[0]), w.Slowness(&speeds[1]), queue)
	}
}

func TestAChunkThatWasNotGrantedIsRefused(t *testing.T) {
	w := &Window{}
	transfer := w.Start(0, &Speed{}, Unknown)
	if n := w.Grant(0, transfer, false); w.Arrived(1, transfer, n+1, 0) || !w.Arrived(1, transfer, 10, 0) || !transfer.Done() {
		t.Fatal("the grant was not held to")
	}
}

func TestFarPhonesFillTheirChannelAfterANearOneHasAnswered(t *testing.T) {
	w := &Window{}
	w.Greeted(0, &Speed{}, 2*time.Millisecond)
	if busy, queue := pull(w, Unknown, 120*time.Millisecond, make([]Speed, 3), []float64{20, 20, 20}); busy < 0.7 || queue > 100*time.Millisecond {
		t.Errorf("busy %.3f of the time, with a queue of %v", busy, queue)
	}
}

func TestPhonesThatShookHandsInAQueueAreNotTakenToBeFar(t *testing.T) {
	w, speeds := &Window{}, make([]Speed, 3)
	w.Greeted(0, &Speed{}, 5*time.Millisecond)
	for i := range speeds {
		w.Greeted(0, &speeds[i], time.Second)
	}
	if _, queue := pull(w, Unknown, 5*time.Millisecond, speeds, []float64{2, 2, 2}); queue > 80*time.Millisecond {
		t.Errorf("a queue of %v", queue)
	}
}

func TestABusyHostDoesNotMakePhonesFar(t *testing.T) {
	w, speed, now := &Window{typical: 400}, &Speed{}, time.Second
	w.Greeted(0, &Speed{}, 5*time.Millisecond)
	for i := range 100 {
		took := time.Duration(60+i*37%50) * time.Millisecond
		now += took
		w.adjust(now, took, speed, minLimit)
	}
	if w.extra(speed) > 0 {
		t.Errorf("a phone is taken to be %v further", w.extra(speed))
	}
}

package app

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/drugs"
)

var silentStories = flag.Int("silent-stories", 8, "how many stories TestNoGivenDoseIsPlainlyDue draws")

// Nurses give doses while phones lose reach, are pocketed and restart, and the network and the server come and go.
// Forty seconds after each step, no board has a given dose as plainly due. Once all is well, no other dose is in doubt.
// Nobody gives a dose on a phone that they took out of a pocket in a dead spot, since nothing can show that.
func TestNoGivenDoseIsPlainlyDue(t *testing.T) {
	for seed := range *silentStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w, random := newSilentWard(t), rand.New(rand.NewPCG(uint64(seed), 0))
				for range 20 {
					w.step(random.IntN(10), w.nurses[random.IntN(len(w.nurses))])
					w.pass(40 * time.Second)
					w.judge(false)
				}
				w.heal()
				w.judge(true)
			})
		})
	}
}

const silentPatients = 6

type silentWard struct {
	*testSite
	nurses []*nurse
	down   bool
	given  int // so many patients have had their one dose, in order
}

type nurse struct {
	offline
	*radio
	pocketed, outOfReach bool
	unknowable           bool // the server's last word from her phone is that it was put away
}

func newSilentWard(t *testing.T) *silentWard {
	w := &silentWard{testSite: newTestSite(t, 1024)}
	for i := range 4 {
		n := &nurse{offline: w.enrol(fmt.Sprint("nurse ", i), "A")}
		n.radio = w.fitRadio(&n.offline)
		w.nurses = append(w.nurses, n)
	}
	for i := range silentPatients {
		w.write(patient(fmt.Sprint("P-", i)), "register", `{"ward":"A"}`)
		w.write(patient(fmt.Sprint("P-", i)), "drug_order", `{"drug":"morphine","dose":"5 mg","route":"IV","shape":"once"}`)
	}
	w.pass(20 * time.Second)
	return w
}

func (w *silentWard) step(kind int, n *nurse) {
	w.t.Log("step", kind, n.Host().Status().Self.Name)
	switch kind {
	case 0, 1:
		n.outOfReach = !n.outOfReach
	case 2:
		n.pocketed = !n.pocketed
	case 3:
		n.Close()
		n.App = must(Open(Config{Store: n.records, Cache: n.cache, Dial: n.dial, Origin: "https://site.test"}))
		w.t.Cleanup(n.Close)
	case 4:
		cut := !n.outOfReach
		for _, each := range w.nurses {
			each.outOfReach = cut
		}
	case 5:
		if w.down = !w.down; w.down {
			w.stop()
		} else {
			w.start()
		}
	default:
		if !n.pocketed && !n.unknowable && w.given < silentPatients {
			n.write(fmt.Sprint("P-", w.given), "drug_dose", morphineDose)
			w.given++
		}
	}
}

func (w *silentWard) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		for _, n := range w.nurses {
			n.setReach(!n.outOfReach)
			n.use(250*time.Millisecond, fmt.Sprintf(`{"visible":%v}`, !n.pocketed))
		}
	}
	for _, n := range w.nurses {
		if w.down || serving(n.Host().Status()) {
			n.unknowable = n.pocketed && !w.down
		}
	}
}

func (w *silentWard) heal() {
	if w.down {
		w.down = false
		w.start()
	}
	for _, n := range w.nurses {
		n.pocketed, n.outOfReach = false, false
	}
	w.pass(time.Minute)
}

func (w *silentWard) judge(healed bool) {
	for i := range silentPatients {
		key, given := fmt.Sprint("P-", i), i < w.given
		hold := func(who string, due bool) {
			if given && due || healed && !given && !due {
				w.t.Fatalf("%s: the dose of %s was given: %v, and is plainly due: %v", who, key, given, due)
			}
		}
		if !w.down {
			hold("the server", w.dueOnServer(key) == drugs.DueYes)
		}
		for _, n := range w.nurses {
			for _, row := range ask[[]Row](n.offline, "board", "null") {
				if row.Key == key {
					hold(n.Host().Status().Self.Name, len(row.Due) > 0)
				}
			}
		}
	}
}

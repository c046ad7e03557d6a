package sim_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"lifeboat/internal/harness/sim"
)

var powerCuts = flag.Int("cuts", 20, "how many site-wide power cuts to draw")

// drawPowerCut is a busy site that loses all power. Its phones come back at their own pace, and their staff go on writing.
func drawPowerCut(seed int) string {
	dice := rand.New(rand.NewPCG(uint64(seed), 7))
	pick := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	story := fmt.Sprintf("site seed=%d phones=6 page=%s sync=8s latency=%s work=%s fsync=%s\n",
		seed, pick("16", "64", "1024"), pick("2ms", "50ms", "200ms"), pick("0s", "50ms", "300ms"), pick("1ms", "20ms", "300ms"))
	story += fmt.Sprintf("retention all budget=%s\nwait 5s\nwrite all n=10\nwait 9s\n", pick("0", "0", "150000"))
	spare := dice.IntN(2) == 0
	if spare {
		story += "server_starts B disk=own\nwait 3s\n"
	}
	for range 1 + dice.IntN(2) {
		story += fmt.Sprintf("write all n=%s\nwrite 2 bytes=%s\nwait %dms\n", pick("3", "30", "100"), pick("20", "30000"), dice.IntN(1500))
		story += fmt.Sprintf("write all n=3\noutside_write\nwait %dms\n", dice.IntN(300))
		story += "server_dies A disk=unsynced_lost\nserver_dies B disk=unsynced_lost\nphone_power_cut all\n"
		for phone := range 6 {
			story += fmt.Sprintf("phone_offline %d for=%dms\n", phone, 1+dice.IntN(2)*dice.IntN(3000))
		}
		story += fmt.Sprintf("phone_disk_slow all fsync=%s for=5s\nwrite all n=%s\n", pick("0s", "0s", "2s"), pick("0", "2"))
		story += fmt.Sprintf("server_starts A disk=%s\n", pick("own", "blank"))
		if spare {
			story += fmt.Sprintf("wait %dms\nserver_starts B disk=own\n", dice.IntN(3000))
		}
	}
	return story
}

// Every write is still on a phone. An operator who was told of gaps with every phone heard would write them off.
func TestNoGapIsShownEvenForAMomentOnceEveryPhoneIsHeard(t *testing.T) {
	for seed := range *powerCuts {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			story := drawPowerCut(seed)
			w, err := sim.Begin(story, nil)
			for step := 0; err == nil && !says(w, "state=whole"); step++ {
				if says(w, "state=gaps unheard=0") {
					t.Fatalf("gaps, %d ms after:\n%s", 20*step, story)
				}
				if step > 3000 {
					t.Fatalf("not whole a minute after:\n%s", story)
				}
				err = w.Continue("wait 20ms")
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// says reports whether either server says so just now. The limit is negative so that no time passes.
func says(w *sim.World, facts string) bool {
	return w.Continue("expect A within=-1s "+facts) == nil || w.Continue("expect B within=-1s "+facts) == nil
}

package sim_test

import (
	"slices"
	"testing"

	"lifeboat/internal/harness/sim"
)

func TestASiteStaysWholeThroughItsDailyTermWithAPhoneAsleep(t *testing.T) {
	w, err := sim.Play(`site phones=6 page=64 day=10s
write all n=2 bytes=600
expect A state=whole events=12 within=5s
phone_asleep 5 for=30s
wait 15s
expect A state=whole term=2
write 0-4
`, nil)
	if err != nil || !slices.Contains(w.Reached(), sim.DayEnded) {
		t.Errorf("it came to %q, and gives %v", w.Reached(), err)
	}
}

func TestASiteStaysWholeThroughAFreezeWithAPhoneAsleep(t *testing.T) {
	for name, others := range map[string]string{"alone": "", "beside a spare": "server_starts B disk=blank\nwait 5s"} {
		w, err := sim.Play(`site phones=6 page=64
write all n=2 bytes=600
expect A state=whole events=12 within=5s
`+others+`
phone_asleep 5 for=60s
wait 5s
server_paused A for=2100ms
wait 5s
expect A state=whole term=2
write 0-4
`, nil)
		if err != nil || !slices.Contains(w.Reached(), sim.WentOnAfterFreeze) {
			t.Errorf("%s, it came to %q, and gives %v", name, w.Reached(), err)
		}
	}
}

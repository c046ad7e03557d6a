package quiet_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/model/clock"
)

const period = 5 * time.Minute

func at(d time.Duration) clock.Now { return clock.Now{Wall: 1e12 + d.Milliseconds(), Mono: d} }

// awakeFor is how long a phone that has just been put away stays awake, up to an hour.
func awakeFor(d quiet.Device, f quiet.Facts) time.Duration {
	timer := quiet.NewTimer(period, 0)
	timer.SetDevice(d)
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		if decision, _ := timer.Decide(at(now), f); decision.Asleep() {
			return now
		}
	}
	return time.Hour
}

func TestHowLongAPhoneStaysAwake(t *testing.T) {
	synced := quiet.Facts{Linked: true, Synced: true}
	for name, c := range map[string]struct {
		device quiet.Device
		facts  quiet.Facts
		want   time.Duration
	}{
		"synced":                     {facts: synced, want: time.Second},
		"in use":                     {quiet.Device{InUse: true}, synced, time.Hour},
		"charging":                   {quiet.Device{Charging: true}, synced, time.Hour},
		"with an uncopied write":     {facts: quiet.Facts{Uncopied: true}, want: time.Hour},
		"with one, but no network":   {quiet.Device{Offline: true}, quiet.Facts{Uncopied: true}, time.Second},
		"in a rebuild":               {facts: quiet.Facts{Linked: true, Synced: true, Rebuilding: true}, want: time.Hour},
		"in one that is stuck short": {facts: quiet.Facts{Linked: true, Synced: true, WaitingFor: 2}, want: 2*period + time.Second},
		"in a long transfer":         {facts: quiet.Facts{Linked: true, Busy: true}, want: time.Hour},
		"never sent its sync":        {facts: quiet.Facts{Linked: true}, want: time.Minute},
		"alone":                      {want: 5 * time.Second},
		"never admitted":             {facts: quiet.Facts{Answered: true}, want: 30 * time.Second},
		"holding for others":         {facts: quiet.Facts{Helping: true}, want: 30 * time.Second},
	} {
		if got := awakeFor(c.device, c.facts); got != c.want {
			t.Errorf("%s: awake for %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyAPhoneThatHasSleptIsUnattended(t *testing.T) {
	timer := quiet.NewTimer(period, 0)
	synced := quiet.Facts{Linked: true, Synced: true}
	if _, begins := timer.Decide(at(0), synced); !begins || timer.Unattended() {
		t.Fatal("a phone that is put away makes a round, which shows nothing about its waking")
	}
	slept, _ := timer.Decide(at(time.Second), synced)
	suspended := at(time.Second + slept.Sleep)
	suspended.Mono = time.Second
	if _, begins := timer.Decide(suspended, synced); !begins || !timer.Unattended() {
		t.Fatal("the next round must begin by the calendar alone, and be unattended")
	}
	if timer.SetDevice(quiet.Device{Charging: true}); timer.Unattended() {
		t.Error("a charging phone is not suspended, so its sync shows nothing either")
	}
}

func TestTheInvariantsHoldForAnyInputs(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		seldom := func() bool { return r.IntN(8) == 0 }
		timer := quiet.NewTimer(period, r.Uint64())
		now := at(0)
		for range 500 {
			step := time.Duration(r.Int64N(int64(time.Minute)))
			now.Mono += step
			now.Wall += step.Milliseconds()
			if seldom() {
				now.Wall += r.Int64N(2e9) - 1e9
			}
			d := quiet.Device{InUse: seldom(), Charging: seldom(), Offline: seldom()}
			f := quiet.Facts{Uncopied: seldom(), Linked: !seldom(), Synced: !seldom(), Rebuilding: seldom(), Helping: seldom()}
			timer.SetDevice(d)
			needed := !d.Pocketed() || !d.Offline && (f.Uncopied || f.Rebuilding && timer.InRound())
			decision, _ := timer.Decide(now, f)
			if needed && decision.Asleep() || decision.Sleep > period*11/10 || decision.Asleep() != (decision.Reason == "") {
				t.Fatalf("seed %d: %+v with %+v and %+v", seed, decision, d, f)
			}
		}
	}
}

package phases_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/phases"
	"lifeboat/internal/harness/drill/radio"
)

const start = 100

// tenPhones follows ten phones for 20 s. The air is half full for the first ten, and then idle. Only phone 9 uses it.
func tenPhones() *phases.Log {
	var phones []phases.Phone
	for n := range 10 {
		phones = append(phones, phases.Phone{N: n, Slow: n == 9})
	}
	sample := func(s float64) phases.Sample {
		airtime := time.Duration(min(s, 10) * float64(time.Second) / 2)
		totals := make([]phases.PhoneTotals, len(phones))
		totals[9].Air = radio.Counters{Airtime: airtime, Pending: airtime * 3 / 2}
		return phases.Sample{T: start + s, Server: machine.Usage{CPUSeconds: 2 * s}, Air: radio.Counters{Airtime: airtime}, Phones: totals}
	}
	log := phases.New(sample(0), 1, phones)
	for s := range 20 {
		log.Sample(sample(float64(s + 1)))
	}
	return log
}

func phase(log *phases.Log, name string) phases.Phase {
	all := log.Result().Phases
	return all[slices.IndexFunc(all, func(p phases.Phase) bool { return p.Name == name })]
}

func is(got *float64, want float64) bool { return got != nil && *got == want }

func TestAPhaseHasItsTailAndItsShares(t *testing.T) {
	log := tenPhones()
	for n, s := range []float64{1, 2, 3, 4, 5, 6, 7, 8, 9, 20} {
		log.Heard(n, start+s, chatter.Message{Kind: "Welcome"})
	}
	log.Heard(0, start+15, chatter.Message{Kind: "Welcome"}) // only the first counts

	got := phase(log, "connected")
	if !is(got.HalfS, 5) || !is(got.MostS, 9) || !is(got.LastS, 20) {
		t.Errorf("want 5, 9 and 20 s: %+v", got)
	}
	if want := (phases.Shares{ServerCores: 2, Air: 0.5, PhoneShares: phases.PhoneShares{Sending: 0.05, Queued: 0.025}}); got.Shares != want {
		t.Errorf("shares: got %+v, want %+v", got.Shares, want)
	}
	if last := got.Last[0]; last.N != 9 || !last.Slow || last.Sending != 0.25 {
		t.Errorf("the last phone: %+v", last)
	}
}

func TestWhatDidNotComeInRealTimeHasNoTime(t *testing.T) {
	log := tenPhones()
	whole, lean := wire.Encode(&wire.Synced{}), wire.Encode(&wire.Synced{Lean: true})
	for n := range 8 {
		log.Heard(n, start+3, chatter.Message{Kind: "Synced", Data: whole})
	}
	log.Heard(8, start+3, chatter.Message{Kind: "Synced", Data: lean})
	log.Heard(9, start+600, chatter.Message{Kind: "Synced", Data: whole})
	if got := phase(log, "synced"); !is(got.HalfS, 3) || got.MostS != nil || got.LastS != nil {
		t.Errorf("want only the half's time: %+v", got)
	}
}

func TestScreensCountFromTheListAndStayRightFromTheirLastFault(t *testing.T) {
	log := tenPhones()
	for n := range 10 {
		log.Heard(n, start+1, chatter.Message{Kind: "List", Data: wire.Encode(&wire.List{Borrows: true})})
		log.Judged(n, start+2, "")
		log.Heard(n, start+3, chatter.Message{Kind: "List", Data: wire.Encode(&wire.List{})})
		log.Judged(n, start+4, "")
	}
	log.Judged(7, start+11, "lacks a record")
	log.Judged(7, start+12, "")

	list, first, stays := phase(log, "first_list"), phase(log, "first_right"), phase(log, "stays_right")
	if !is(list.HalfS, 3) || !is(first.HalfS, 4) || !is(first.LastS, 4) || !is(stays.MostS, 4) || !is(stays.LastS, 12) {
		t.Errorf("got %+v, %+v and %+v", list, first, stays)
	}
	if last := stays.Last[0]; last.N != 7 || last.LastFault != "lacks a record" {
		t.Errorf("the last phone: %+v", last)
	}
}

package tally_test

import (
	"maps"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/fleet/tally"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

func TestEveryWriteOfAnOutageCountsWithItsWait(t *testing.T) {
	timer := tally.NewCopyTimer(tally.NewDiary(nil, 0), 30, func(t float64) float64 { return 100 + t })
	for _, w := range []struct {
		phone, counter int
		due, copied    float64
	}{
		{1, 1, -1, 4},  // before the outage
		{1, 2, 2, 2.5}, // copied promptly
		{1, 3, 29, 31}, // copied too late
		{1, 4, 30, 31}, // after the outage
		{2, 1, 10, 35}, // its phone had nothing copied in time
	} {
		id := event.ID{Phone: event.PhoneID(w.phone), Boot: 7, Counter: uint32(w.counter)}
		timer.Wrote(workload.Event{Phone: w.phone, T: w.due}, id, nil, false)
		timer.Told(w.due, []phone.Notice{{ID: id, State: event.Local}})
		timer.Told(w.copied, []phone.Notice{{ID: id, State: event.Copied}})
	}
	var twice tally.Outage
	twice.Add(timer.Outage())
	twice.Add(timer.Outage())
	if !maps.Equal(twice.Waits, tally.Waits{5: 2, 10: 2, 200: 2}) || twice.Uncopied != 4 || twice.Stranded != 2 {
		t.Errorf("two such outages add up to %+v", twice)
	}
	for percent, want := range map[int]float64{0: 0.5, 33: 0.5, 50: 1, 99: 20, 100: 20} {
		if got := twice.Waits.Percentile(percent); got != want {
			t.Errorf("percentile %d is %v s, want %v", percent, got, want)
		}
	}
}

package sitetime_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	truth = int64(1.8e12)
	hour  = int64(time.Hour / time.Millisecond)
	year  = 365 * 24 * hour
)

func TestTheLargestGroupOfClocksGivesTheTime(t *testing.T) {
	for name, c := range map[string]struct {
		server int64   // how fast each clock is
		phones []int64 // the verdict is on the last
		site   int64
		want   wire.ClockVerdict
	}{
		"all agree":                      {0, []int64{5000, -40_000}, 0, wire.ClockVerdict{}},
		"a phone a year slow":            {0, []int64{0, -year}, 0, wire.ClockVerdict{Correction: year}},
		"a server 3 hours fast":          {3 * hour, []int64{0, 0}, 0, wire.ClockVerdict{}},
		"both":                           {3 * hour, []int64{0, 0, year}, 0, wire.ClockVerdict{Correction: -year}},
		"a server in 1970":               {-truth, []int64{0, 0}, 0, wire.ClockVerdict{}},
		"one against one":                {3 * hour, []int64{0}, 3 * hour, wire.ClockVerdict{Dispute: 3 * hour}},
		"one that is older than the kit": {0, []int64{-year}, 0, wire.ClockVerdict{Correction: year}},
		"a tie":                          {0, []int64{hour, 0, hour}, 0, wire.ClockVerdict{Correction: -hour}},
		"phones that lost their dates":   {0, []int64{-truth, -truth, -truth}, 0, wire.ClockVerdict{Correction: truth}},
	} {
		var poll sitetime.Poll
		now := clock.Now{Wall: truth + c.server, Mono: time.Minute}
		poll.Correct(now)
		var last int64
		for i, fast := range c.phones {
			last = truth + fast
			poll.Vote(event.PhoneID(i+1), last, now.Mono)
		}
		verdict, news := poll.Judge(wire.ClockReading{Wall: last}, now.Mono, truth-24*hour)
		if site := poll.Correct(now).Wall - truth; site != c.site || verdict != c.want || news != (c.want != wire.ClockVerdict{}) {
			t.Errorf("%s: the site is %d ms fast, and the verdict is %+v (news: %v)", name, site, verdict, news)
		}
		if _, news := poll.Judge(wire.ClockReading{Wall: last, Verdict: verdict}, now.Mono, truth-24*hour); news {
			t.Errorf("%s: the phone is told twice", name)
		}
	}
}

func TestAServerThatSleptIsNotOutvotedByOldVotes(t *testing.T) {
	var poll sitetime.Poll
	poll.Correct(clock.Now{Wall: truth})
	for phone := range event.PhoneID(5) {
		poll.Vote(phone, truth, 0)
	}
	woken := clock.Now{Wall: truth + 8*hour, Mono: time.Second}
	poll.Correct(woken)
	poll.Vote(1, woken.Wall, woken.Mono)
	if got := poll.Correct(woken); got != woken {
		t.Errorf("the site is %d ms out", got.Wall-woken.Wall)
	}
}

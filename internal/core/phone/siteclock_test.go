package phone

import (
	"testing"
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func TestACorrectionLastsUntilTheClockIsSetAnew(t *testing.T) {
	const start, hour = int64(1.8e12), int64(time.Hour / time.Millisecond)
	slow := wire.ClockVerdict{Correction: 3 * hour}
	p := &Phone{store: memstore.New(), roster: &roster.Roster{}}
	p.onSetClock(clock.Now{Wall: start + 5*time.Minute.Milliseconds()}, &wire.SetClock{Wall: start, Verdict: slow})
	if p.siteClock.Verdict == slow {
		t.Fatal("it took the answer to a report that was five minutes old")
	}
	p.onSetClock(clock.Now{Wall: start}, &wire.SetClock{Wall: start, Verdict: slow})
	now := clock.Now{Wall: start}
	for ; now.Wall < start+24*hour; now.Wall += hour / 60 {
		p.watchClock(now)
	}
	p.siteClock = loadSiteClock(p.store)
	if got := p.SiteTime(now) - now.Wall; got != 3*hour {
		t.Errorf("after a day with no server, and a restart, it adds %d ms", got)
	}
	now.Wall += 3 * hour
	if got := p.ClockVerdict(now); got != (wire.ClockVerdict{Dispute: 3 * hour}) {
		t.Errorf("once the clock has been put right the verdict is %+v", got)
	}
}

func TestAWriteSaysWhenItsClockMayHaveJumped(t *testing.T) {
	const start, hour = int64(1.8e12), int64(time.Hour / time.Millisecond)
	for name, c := range map[string]struct {
		wall int64
		want event.Circumstances
	}{
		"runs evenly":         {start + 72*hour, 0},
		"drifts by seconds":   {start + 72*hour + 20_000, 0},
		"is set back":         {start + 69*hour, event.ClockUnchecked | event.ClockSetBack},
		"jumps, or has slept": {start + 75*hour, event.ClockUnchecked},
	} {
		p := &Phone{store: memstore.New(), roster: &roster.Roster{}}
		p.clockReading(clock.Now{Wall: start, Mono: time.Hour})
		now := clock.Now{Wall: c.wall, Mono: 73 * time.Hour}
		if got := p.clockDoubts(now); got != c.want {
			t.Errorf("a clock that %s has the flags %b, want %b", name, got, c.want)
		}
		if p.clockReading(now); p.clockDoubts(now) != 0 {
			t.Errorf("a clock that %s is still doubted after a server has checked it", name)
		}
	}
	var started clockWatch
	if started.observe(clock.Now{Wall: start}); started.jumps != event.ClockUnchecked {
		t.Error("a phone that has just started vouches for its clock")
	}
}

package terms

import (
	"testing"
	"time"
)

func TestWhichClockNumbersATerm(t *testing.T) {
	const day, year = 24 * time.Hour, 365 * 24 * time.Hour
	const age = 10 * day
	// All are errors against the true time, at a site whose last known term and stamp are five days old.
	for name, c := range map[string]struct{ own, voted, want time.Duration }{
		"all agree":                       {0, 0, 0},
		"phones an hour slow":             {0, -time.Hour, 0},
		"phones a year slow":              {0, -year, 0},
		"phones behind a known term":      {0, -6 * day, 0},
		"phones a year fast":              {0, year, 0},
		"a server in the wrong zone":      {3 * time.Hour, 0, 3 * time.Hour},
		"a server a year fast":            {year, 0, 0},
		"a server behind a term it knows": {-6 * day, 0, 0},
		"a server that has lost its date": {-50 * year, 0, 0},
		"no date, and no phone has voted": {-50 * year, -50 * year, -5 * day},
		"a clock that would use up terms": {20 * year, 20 * year, -age},
	} {
		const founded = 1.8e12
		at := func(offset time.Duration) int64 { return founded + (age + offset).Milliseconds() }
		clock := termClock{
			founded: founded, own: at(c.own), voted: at(c.voted), phones: at(c.voted),
			reached: at(-5 * day), highest: uint32(5 * day / termEvery),
		}
		if got := time.Duration(clock.number())*termEvery - age; got != c.want {
			t.Errorf("%s: the number is off by %s, want %s", name, got, c.want)
		}
	}
}

func TestALaterSitesFirstTermIsAboveAnEarlierSitesTerms(t *testing.T) {
	const day = 24 * 3600 * 1000
	clockOf := func(founded, now int64) termClock {
		return termClock{founded: founded, epoch: epochOf(founded), own: now, voted: now}
	}
	for _, founded := range []int64{1.75e12, 1.8e12, 2e12} {
		last, next := clockOf(founded, founded+400*day), clockOf(founded+401*day, founded+401*day)
		if last.number() == 0 || next.first() <= last.number() {
			t.Errorf("a site of %d has come to %d, and the next begins at %d", founded, last.number(), next.first())
		}
	}
	if late := clockOf(2.1e12, 2.1e12+3000*day); late.number() == 0 {
		t.Error("a site of 2036 has run out of numbers")
	}
}

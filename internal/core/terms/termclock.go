package terms

import (
	"math"
	"time"

	"lifeboat/internal/core/sitetime"
)

const (
	// termEvery is how often the clock moves the number of a new term on.
	termEvery = 250 * time.Millisecond
	// maxClockNumber is 17 years of those. A clock beyond it is wrong, and must not use up the numbers.
	maxClockNumber = math.MaxInt32
	// widestZoneError is how far apart two clocks can be that were each set to the right time in some zone.
	widestZoneError = 26 * time.Hour
)

// A termClock gives a new term a number above those of all earlier terms, heard of or not: the site's age.
//
// Every server must go by the same clock for that. It cannot be the phones' vote, since a server often opens a term
// before any phone has voted. So it is the server's own, unless there is evidence against that beyond the vote.
// All times are in Unix milliseconds.
type termClock struct {
	founded int64  // when the kit was made
	own     int64  // the server's clock
	voted   int64  // the site's time, which is the server's unless phones have outvoted it
	phones  int64  // the middle one of the phones' clocks, even if there is only one; zero if there is none
	reached int64  // the latest time that the site is known to have reached
	highest uint32 // the number of the highest term in the roster
}

// epochOf is the time from which a site's age is counted: its kit's, unless that was made on a machine with no date.
// The age of such a site would never be plausible.
func epochOf(founded int64) int64 {
	const start2010 = 1_262_304_000_000
	if founded < start2010 {
		return sitetime.Unset
	}
	return founded
}

// number is the site's age, in units of termEvery. It is zero if no clock is plausible.
func (c termClock) number() uint32 {
	age := (c.now() - c.founded) / termEvery.Milliseconds()
	if age < 0 || age > maxClockNumber {
		return 0
	}
	return uint32(age)
}

func (c termClock) now() int64 {
	near := sitetime.ClocksAgree.Milliseconds()
	highestOpened := c.founded + int64(c.highest)*termEvery.Milliseconds()
	switch {
	case c.own < c.founded:
		// The clock has lost its date.
		return max(c.phones, c.reached)
	case c.own < highestOpened-near:
		// This clock is slow, or an earlier server's was fast. The later time is right for both.
		return max(c.own, c.phones)
	case c.own-c.voted > widestZoneError.Milliseconds() && c.voted >= highestOpened-near:
		// A number that is ahead leaves later servers to guess until their clocks reach it. That is worth a day, in case
		// the phones are all in a wrong zone, and is not worth more unless a known term shows them to be slow.
		return c.voted
	}
	return c.own
}

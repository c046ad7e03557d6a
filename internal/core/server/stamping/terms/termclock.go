package terms

import (
	"cmp"
	"math"
	"time"

	"lifeboat/internal/core/server/known/sitetime"
)

const (
	// termEvery is how often the clock moves the number of a new term on.
	termEvery = 250 * time.Millisecond
	// maxClockNumber is 17 years of those. A clock beyond it is wrong, and must not use up the numbers.
	maxClockNumber = math.MaxInt32
	// widestZoneError is how far apart two clocks can be that were each set to the right time in some zone.
	widestZoneError = 26 * time.Hour
)

// A termClock gives a new term a number above those of all earlier terms, heard of or not: the time.
//
// Every server must go by the same clock for that. It cannot be the phones' vote, since a server often opens a term
// before any phone has voted. So it is the server's own, unless there is evidence against that beyond the vote.
// All times are in Unix milliseconds.
type termClock struct {
	founded int64  // when the kit was made
	epoch   int64  // from which numbers count, if that is earlier
	own     int64  // the server's clock
	voted   int64  // the site's time, which is the server's unless phones have outvoted it
	phones  int64  // the middle one of the phones' clocks, even if there is only one; zero if there is none
	reached int64  // the latest time that the site is known to have reached
	highest uint32 // the number of the highest term in the roster
}

// dateOf is when a kit was made, unless that was on a machine with no date. The age of such a site would never be plausible.
func dateOf(founded int64) int64 {
	const start2010 = 1_262_304_000_000
	if founded < start2010 {
		return sitetime.Unset
	}
	return founded
}

// epochOf is the time from which a site's terms are numbered. Sites share it, so the terms of one that continues another
// follow that one's. A kit that is made too late to leave seven years of numbers has its own.
func epochOf(founded int64) int64 {
	const start2035 = 2_051_222_400_000
	if founded >= start2035 {
		return founded
	}
	return min(founded, sitetime.Unset)
}

// first is the number of a site's first term. It goes by the kit alone, since no phone can yet correct the server's clock.
func (c termClock) first() uint32 {
	return uint32(max(1, (c.founded-c.start())/termEvery.Milliseconds()))
}

func (c termClock) start() int64 { return cmp.Or(c.epoch, c.founded) }

// number is the time since the epoch, in units of termEvery. It is zero if no clock is plausible.
func (c termClock) number() uint32 {
	age := (c.now() - c.start()) / termEvery.Milliseconds()
	if age < 0 || age > maxClockNumber {
		return 0
	}
	return uint32(age)
}

func (c termClock) now() int64 {
	near := sitetime.ClocksAgree.Milliseconds()
	highestOpened := c.start() + int64(c.highest)*termEvery.Milliseconds()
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

package sitetime

import (
	"cmp"
	"time"

	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

const (
	// ClocksAgree is how close two clocks must be to agree on a stamp's time or a term's number. The vote on the
	// site's time has a looser bound of its own, which is agree.
	ClocksAgree = time.Minute
	// FarAhead is how far stamps must have run ahead to be worth setting back.
	FarAhead = 5 * time.Minute
)

// A Clock is a server's time: the host's readings, corrected by the phones' vote, and a floor that stamps do not go
// below. The server advances it with each input, and its parts only read it. Times are Unix milliseconds unless a name
// says otherwise.
type Clock struct {
	Now  clock.Now // the latest reading, corrected
	Poll Poll
	// Retimed is the page that was being filled when the floor was last reset. Earlier pages have stamps by another time.
	Retimed event.Span
	SetBack int64 // milliseconds by which their stamps may be ahead

	founded int64     // when the site's kit was made
	floor   clock.Now // the latest time that the site is known to have reached, and when that was learnt
	stored  clock.Now // the floor as the server found it on its disk
}

// NewClock starts the clock of a site whose kit was made at a time in Unix seconds.
func NewClock(now clock.Now, foundedSeconds int64) *Clock {
	return &Clock{Now: now, founded: foundedSeconds * 1000}
}

// Advance takes a reading. It ignores one that is older than the last, since readings come from several goroutines.
func (c *Clock) Advance(now clock.Now) {
	if now.Mono >= c.Now.Mono {
		c.Now = c.Poll.Correct(now)
	}
}

// Founded is when the site's kit was made.
func (c *Clock) Founded() int64 { return c.founded }

// Own is the server's clock, without the phones' correction.
func (c *Clock) Own() int64 { return c.Now.Wall - c.Poll.Correction().Milliseconds() }

// Wall is the time for a stamp: the corrected clock, unless that is behind the kit or the earlier stamps.
func (c *Clock) Wall() int64 { return max(c.Now.Wall, c.Earliest()) }

// Earliest is the time that the site must have reached by now, whatever the clock says.
func (c *Clock) Earliest() int64 { return c.floor.Wall + (c.Now.Mono - c.floor.Mono).Milliseconds() }

// Present is the time that "as of" is stated in. It does not follow the stamps, which one server's fast clock would
// put ahead for good, unless the clock is plainly unset. Nor can phones vote it forward: they might all be wrong, and
// an "as of" that is too early is still true.
func (c *Clock) Present() int64 {
	own := c.Own()
	if own < c.founded {
		return c.Believed()
	}
	return min(own, c.Now.Wall)
}

// Site is the time that people are shown: that of the clocks that agree, and otherwise Present.
func (c *Clock) Site() int64 { return cmp.Or(c.Agreed(), c.Present()) }

// Believed is the time to give to what happens now and has no clock of its own. Where two clocks agree it is theirs, since
// the floor may have been set by a fast one, and so may the kit's date.
func (c *Clock) Believed() int64 {
	if c.Poll.agreed {
		return c.Now.Wall
	}
	return c.Wall()
}

// Fault is how far the server's own clock is ahead, or zero unless it is known to be far out: the phones outvote it,
// or it is before the site was made and no phone bears it out.
func (c *Clock) Fault() time.Duration {
	off := time.Duration(c.Own()-c.Believed()) * time.Millisecond
	if known := c.Poll.agreed || c.Own() < c.founded; !known || off.Abs() < FarAhead {
		return 0
	}
	return off
}

// Agreed is the time, if two clocks agree on it, and otherwise zero.
func (c *Clock) Agreed() int64 {
	if !c.Poll.agreed {
		return 0
	}
	return c.Now.Wall
}

// NoteLoaded follows the times that the server has found on its disk.
func (c *Clock) NoteLoaded() { c.stored = c.floor }

// Confirmed is Agreed, but before any phone has voted, recent stamps on the disk may stand for the second clock. That is so
// on a spare that has just taken over.
func (c *Clock) Confirmed() int64 {
	if distance(c.Now.Wall, c.stored.Wall+(c.Now.Mono-c.stored.Mono).Milliseconds()) <= agree {
		return c.Now.Wall
	}
	return c.Agreed()
}

// Bounds is Confirmed as this server has it and as its phones do, the earlier first. Another server's clock may differ from
// this one's, but the two have the phones in common. With no phone, it allows as much as clocks that agree can differ by.
func (c *Clock) Bounds() (earliest, latest int64) {
	now, phones := c.Confirmed(), c.Poll.Phones(c.Now.Mono)
	switch {
	case now == 0:
		return 0, 0
	case phones == 0 || distance(now, phones) > agree:
		return now - agree, now + agree
	}
	return min(now, phones), max(now, phones)
}

// Reached notes a time that some server of the site has stamped.
func (c *Clock) Reached(seconds int64) {
	if seconds*1000 > c.Earliest() {
		c.floor = clock.Now{Wall: seconds * 1000, Mono: c.Now.Mono}
	}
}

// IsFarAhead reports whether a stamp's time is far ahead of the clock. None is while the clock is plainly unset.
func (c *Clock) IsFarAhead(seconds int64) bool {
	return seconds*1000 > c.Now.Wall+FarAhead.Milliseconds() && c.Now.Wall >= c.founded
}

// GiveUpIfFarAhead is for news that the site has gone back to the clock's time. The page is the latest of the history.
func (c *Clock) GiveUpIfFarAhead(latest event.Span) {
	if c.IsFarAhead(c.Earliest() / 1000) {
		c.resetFloor(c.Now.Wall, latest)
	}
}

// Vote takes the reading of a phone's clock. The page is the latest of the history, or zero if there is none.
func (c *Clock) Vote(phone event.PhoneID, wall int64, latest event.Span) {
	before := c.Poll.Correction()
	c.Poll.Vote(phone, wall, c.Now.Mono)
	if change := c.Poll.Correction() - before; change != 0 {
		c.Now.Wall += change.Milliseconds()
		c.resetFloor(c.Now.Wall, latest) // the stamps that set it were made by a clock that has been outvoted
	}
}

// StampSeconds is the time to stamp on a write with the given author's time, in the given page. It follows the earlier
// stamps, unless they are far ahead of a time that both this server and the author's phone keep. Otherwise a clock
// that was fast for a moment would make every prompt write look late.
func (c *Clock) StampSeconds(authored int64, latest event.Span) int64 {
	present := c.Present()
	near := ClocksAgree.Milliseconds()
	authorAgrees := present-near < authored && authored < present+near
	if c.Earliest()-present > FarAhead.Milliseconds() && authorAgrees {
		c.resetFloor(present, latest)
	}
	seconds := c.Wall() / 1000
	c.Reached(seconds)
	return seconds
}

// resetFloor gives up the time of the earlier stamps.
func (c *Clock) resetFloor(wall int64, latest event.Span) {
	c.SetBack += max(0, c.Earliest()-wall)
	c.floor = clock.Now{Wall: wall, Mono: c.Now.Mono}
	if latest.Valid() {
		c.Retimed = latest
	}
}

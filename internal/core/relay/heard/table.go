package heard

import (
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	// LongestGap is the longest time with no relay that does not break the watch. It is about the least in which a phone
	// can be taken out, record a dose, be put away and leave.
	LongestGap = 30 * time.Second
	// oldest bounds an age, so that a clock which was years out cannot overflow a Duration.
	oldest = 365 * 24 * time.Hour
)

// A moment is a time by the table's own clock, which runs on while the device is suspended and never goes back. Zero is never.
type moment = time.Duration

// A Table is what one device knows of who has been heard.
type Table struct {
	site   trust.Key
	roster *roster.Roster

	now    moment
	last   clock.Now // the reading that gave now
	origin int64     // the site's time at moment zero, in Unix milliseconds

	entries   map[event.PhoneID]*entry
	watchedAt moment // until when the watch is known to have been kept
	contactAt moment // when a phone that staff carry about was last heard
	lapsedAt  moment // when the last gap in the watch ended
	broken    bool   // it has not ended
	// These count the gaps that have begun, and those that have ended.
	lapses, resumes int

	progress wire.Progress
	version  int // it rises with each change that should not wait to be passed on
	stored   stored
}

// An entry is what is known of one phone.
type entry struct {
	row post.Row
	// heard is when the phone was last heard. If it is put away, that is when it said so.
	heard moment
	// lapse is when the last gap in the watch ended, if the phone has not been heard since.
	lapse moment
	// inUseFrom is a number up to which no row excuses the phone, by another's word: it has been in use since.
	inUseFrom uint64
}

// newest is the least number that a row must have to be of use.
func (e entry) newest() uint64 {
	if e.row.Number == 0 && e.inUseFrom != 0 {
		return e.inUseFrom + 1
	}
	return e.row.Number
}

// New makes an empty table.
func New(site trust.Key, members *roster.Roster) *Table {
	return &Table{site: site, roster: members, now: 2 * oldest, lapsedAt: 2 * oldest, contactAt: 2 * oldest, broken: true, entries: map[event.PhoneID]*entry{}}
}

// Advance gives the device's clocks. It comes before any other input.
func (t *Table) Advance(now clock.Now) {
	if t.last == (clock.Now{}) {
		t.last = now
	}
	skipped := max(now.Skipped-t.last.Skipped, 0)
	passed := max(now.Mono-t.last.Mono, 0) + skipped
	if byWall := milliseconds(now.Wall - t.last.Wall); byWall > passed+time.Second { // it was suspended, or its clock was set
		passed = byWall
	}
	t.now, t.last = t.now+passed, now
	if !t.broken { // nothing is known to have failed in the time that a drill leaves out
		t.watchedAt, t.contactAt = t.watchedAt+skipped, t.contactAt+skipped
	}
	if t.broken || t.now-t.watchedAt > LongestGap {
		t.Lapse()
	}
}

func milliseconds(ms int64) time.Duration {
	return time.Duration(min(max(ms, -oldest.Milliseconds()), oldest.Milliseconds())) * time.Millisecond
}

// Lapse notes that no relay is known to have kept watch until now.
func (t *Table) Lapse() {
	if !t.broken {
		t.lapses++
		t.version++
	}
	t.broken, t.lapsedAt = true, t.now
}

// resume ends a gap in the watch, if there is one.
func (t *Table) resume() {
	if t.broken {
		for _, e := range t.entries {
			e.lapse = t.now
		}
		t.resumes++
		t.version++
	}
	t.broken, t.watchedAt = false, t.now
}

// Contact notes that the device has just heard a relay whose table it follows. A hub that staff carry about calls it on
// hearing any phone, since nothing else shows that it is still on the site.
func (t *Table) Contact() {
	t.contactAt = t.now
	t.resume()
}

// Watch is called often by a relay that stays where it is. Such a relay keeps watch even while nobody speaks, unless it is deaf.
func (t *Table) Watch() {
	if t.deaf() {
		t.Lapse()
	} else {
		t.resume()
	}
}

// deaf reports whether nobody has been heard for a while, though several phones were in use when that began.
// One such phone may have been carried into a dead spot, with the rest in pockets.
func (t *Table) deaf() bool {
	if t.now-t.contactAt <= LongestGap {
		return false
	}
	cutOff := 0
	for _, e := range t.entries {
		if !e.row.PutAway && !e.row.Fixed && e.heard > t.contactAt-heardWithin {
			cutOff++
		}
	}
	return cutOff > 1
}

// entry gives a phone's entry, which is not excused if it is new.
func (t *Table) entry(phone event.PhoneID) *entry {
	e := t.entries[phone]
	if e == nil {
		e = &entry{lapse: t.lapsedAt}
		t.entries[phone] = e
	}
	return e
}

// lapseOf is an entry's lapse, allowing for a gap that has not ended.
func (t *Table) lapseOf(e *entry) moment {
	if t.broken {
		return t.now
	}
	return e.lapse
}

// Row is a phone's newest. Its Number is zero if there is none.
func (t *Table) Row(phone event.PhoneID) post.Row { return t.entry(phone).row }

// State takes the device's own new row.
func (t *Table) State(row post.Row) {
	*t.entry(row.Phone) = entry{row: row, heard: t.now}
	t.version++
}

// Hear notes that a phone was heard so long ago, with all that it had written by then.
func (t *Table) Hear(phone event.PhoneID, ago time.Duration) {
	e, at := t.entry(phone), t.now-min(ago, oldest)
	t.noteContact(e.row, at)
	if !e.row.PutAway {
		e.heard = max(e.heard, at)
	}
	if e.lapse != 0 && e.lapse <= at && !t.broken {
		e.lapse = 0
		t.version++
	}
}

func (t *Table) noteContact(row post.Row, at moment) {
	if !row.Fixed {
		t.contactAt = max(t.contactAt, at)
	}
}

// HeardWithin reports whether a phone was heard in use, or said that it was put away, within some time.
func (t *Table) HeardWithin(phone event.PhoneID, within time.Duration) bool {
	return t.now-t.entry(phone).heard <= within
}

// Unwatch stops vouching for a phone of which the device has not been kept told.
func (t *Table) Unwatch(phone event.PhoneID) { t.entry(phone).lapse = t.now }

// Version changes whenever there is news that should not wait.
func (t *Table) Version() int { return t.version }

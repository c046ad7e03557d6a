package record

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// A ClockCheck finds the entries of one chart whose authors' clocks were plainly wrong. One such dose would keep its
// order from ever falling due, or make the next one due at once. The server's clock could be the wrong one, so it is
// believed only where another phone's write has agreed with it.
type ClockCheck struct {
	first, last *event.Entry // entries whose author and server agreed on the time
	Fast        []FastEntry
}

// A FastEntry is dated well after its stamp, in a term whose server is not believed yet.
type FastEntry struct {
	ID   event.ID
	term event.Term
	time int64
}

// Detach lets the caller reuse the memory of the entries that it has added.
func (c *ClockCheck) Detach() {
	if c.first != nil {
		c.first = new(*c.first)
		c.last = new(*c.last)
	}
}

// Add takes the chart's next entry. It calls wrong for that entry, or for earlier ones, once their clock is shown wrong.
func (c *ClockCheck) Add(e *event.Entry, wrong func(event.ID)) {
	margin := lateAfter.Milliseconds()
	term := e.FirstPlace().Term
	lead := e.Time - e.Stamped*1000
	switch {
	case term == 0:
	case lead < -margin:
		// It may only have waited for a server, unless it is dated before something that its author had seen.
		if datedBefore(e, c.last) || datedBefore(e, c.first) {
			wrong(e.ID)
		}
	case lead > margin && c.last != nil && c.last.FirstPlace().Term == term:
		wrong(e.ID)
	case lead > margin:
		c.Fast = append(c.Fast, FastEntry{e.ID, term, e.Time})
	case writtenDuringItsTerm(e):
		for _, fast := range c.Fast {
			if fast.term == term && fast.time > e.Time+margin {
				wrong(fast.ID)
			}
		}
		c.Fast = nil
		c.last = e
		if c.first == nil {
			c.first = e
		}
	}
}

// KeepClockWitnesses marks the entries of a chain that show another's clock to be wrong. Without them it would read otherwise.
func KeepClockWitnesses(history []event.Entry, keep []bool) {
	var check ClockCheck
	witnesses := map[*event.Entry]bool{}
	for i := range history {
		check.Add(&history[i], func(wrong event.ID) {
			witnesses[check.first], witnesses[check.last] = true, true
			keep[i] = keep[i] || wrong != history[i].ID
		})
	}
	for i := range history {
		keep[i] = keep[i] || witnesses[&history[i]]
	}
}

func datedBefore(e, agreed *event.Entry) bool {
	return agreed != nil && e.Time < agreed.Time-lateAfter.Milliseconds() && e.Saw(agreed)
}

// writtenDuringItsTerm is false of a backlog, which can agree with a server whose clock is behind.
func writtenDuringItsTerm(e *event.Entry) bool {
	return slices.ContainsFunc(e.Seen.All, func(held event.Span) bool { return held.Term == e.FirstStamp().Term })
}

// WrongClocks gives the records of a chain whose authors' clocks were wrong, even those that were left out of it.
func (s Site) WrongClocks(entity event.Entity, h History) (wrong map[event.ID]bool) {
	if s.Abridged != nil {
		if wrong, abridged := s.Abridged.WrongClocks(entity); abridged {
			return wrong
		}
	}
	var check ClockCheck
	wrong = map[event.ID]bool{}
	for _, r := range h {
		check.Add(r.Entry, func(id event.ID) { wrong[id] = true })
	}
	return wrong
}

// DatedAhead reports whether the record's time of care is well after its writing.
func (r *Record) DatedAhead() bool { return r.At() > r.writtenBy()+OnTime.Milliseconds() }

// writtenBy is the latest time at which the record is known to have been written.
func (r *Record) writtenBy() int64 {
	if r.ClockJumped() {
		return max(r.Written(), r.Entry.Stamped*1000)
	}
	return r.Time
}

const (
	// lateAfter is how long a write may take to reach the server before others should be told of it.
	lateAfter = 10 * time.Minute
	// DoseMatters is how long an unseen dose bears on the next one.
	DoseMatters = 4 * time.Hour
	// FewLateDoses is how many of a patient's late doses can each have an alert. More share one.
	FewLateDoses = 3
	// AndEarlier ends the id of an alert that late doses share.
	AndEarlier = "+earlier"
)

// SlowToArrive reports whether the record took so long to reach a server that others may have acted without it.
func (r *Record) SlowToArrive() bool { return r.Entry.Stamped*1000-r.Time > lateAfter.Milliseconds() }

// ClockJumped reports whether there is evidence against the author's clock: its phone saw it go back, or its stamp shows it wrong.
func (r *Record) ClockJumped() bool {
	return r.Entry.Fields.WrittenWhile(event.ClockSetBack) || r.WrongClock || r.farFromStamp()
}

// farFromStamp reports whether the record is dated after its stamp, or longer before it than any outage lasts.
func (r *Record) farFromStamp() bool {
	const longestOutage = 30 * 24 * time.Hour
	lead := r.Time - r.Entry.Stamped*1000
	return r.Position.Seq != 0 && (lead > lateAfter.Milliseconds() || -lead > longestOutage.Milliseconds())
}

// Untimed reports whether the body gives no time of care, so that only its author's clock dates the record.
func (r *Record) Untimed() bool {
	_, stated := r.StatedTime()
	return !stated
}

// Misdated reports whether only a plainly wrong clock dates the record.
func (r *Record) Misdated() bool { return r.ClockJumped() && r.Untimed() }

// UncheckedTime reports whether only a clock that may have been wrong dates the record. If its phone raised no doubt
// and its clock has been shown wrong, its stamp dates it instead.
func (r *Record) UncheckedTime() bool {
	return (r.Entry.Fields.WrittenWhile(event.ClockUnchecked) || r.farFromStamp() && !r.WrongClock) && r.Untimed()
}

// MayBeLater reports whether a wrong clock could hide that a record's care came after another's.
// It cannot if the other was written at the time by someone who had seen the record, or if a server had the record by then.
func (k Knowledge) MayBeLater(r, other *Record) bool {
	unbounded := r.UncheckedTime() && (r.Position.Seq == 0 || r.Entry.Stamped*1000 > other.CareTime())
	switch {
	case !unbounded && !other.UncheckedTime():
		return false
	case k.WroteAfter(other, r):
		return other.DoneEarlier() && r.ClockJumped()
	}
	return true
}

// OnTime is how early a dose may be without a warning, or a quarter of its interval if that is less.
const OnTime = 30 * time.Minute

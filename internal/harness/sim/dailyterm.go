package sim

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

// A quiet server closes its page after a day, by going on in a new term. Its roll call goes on too, so that term does not
// move the time from which its standing must hold. A story's `day` makes that come within seconds.

// A dailyTerm is the term that a server had open when it last acted, or zero, and since when.
type dailyTerm struct {
	term  event.Term
	since time.Duration
}

func (d *dailyTerm) follow(term event.Term, now time.Duration) {
	if term != d.term {
		*d = dailyTerm{term, now}
	}
}

// onlyClosesAPage reports whether the term that has just been opened is the daily one. It is so only if the last was open
// for a day until now, with no freeze, and the server knows of no other's term above that.
func (l *leader) onlyClosesAPage() bool {
	w, last := l.world, l.daily
	if w.day == 0 || last.term == 0 || w.now-last.since < w.day || slices.ContainsFunc(l.wakings, func(at time.Duration) bool { return at > last.since }) {
		return false
	}
	if slices.ContainsFunc(l.core.Roster().Vector(), func(log event.Span) bool { return last.term < log.Term && log.Term < l.term }) {
		return false
	}
	w.reach(DayEnded)
	return true
}

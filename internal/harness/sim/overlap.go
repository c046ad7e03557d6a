package sim

import (
	"slices"
	"time"

	"lifeboat/internal/model/event"
)

const (
	// A host tells its server of a freeze that is longer than this, and has it wait before it stamps again.
	pauseAfter = 2 * time.Second
	lookAgain  = 1200 * time.Millisecond
	// Terms that are opened this close together may get their numbers in either order.
	closeOpenings = 2 * time.Second
	termEvery     = time.Second / 4
)

// An opening is when a term was opened, and by whom.
type opening struct {
	at time.Duration
	by *leader
	// least and most bound the site's age that it was numbered by.
	least, most time.Duration
}

// noteOpening works out, from the clocks alone, how far from the true time a term's number may be.
func (l *leader) noteOpening(term event.Term) {
	const overADay = 26 * time.Hour
	w := l.world
	own := l.machine.offset
	o := opening{at: w.now, by: l, least: w.now + own, most: w.now + own}
	if own-w.slowestPhone > overADay { // it may go by its phones
		o.least = w.now + w.slowestPhone
	}
	for _, earlier := range w.openings { // it is numbered above any that its server has heard of
		o.most = max(o.most, earlier.most+termEvery)
	}
	if behind := o.most - (w.now + own); own < 0 || behind > time.Minute { // so it may go by its phones, or by earlier stamps
		o.most = max(o.most, w.now+w.fastestClock)
	}
	w.openings[term] = o
}

// noteClock is told the offset of each clock that is set, and returns it.
func (w *World) noteClock(offset time.Duration, phone bool) time.Duration {
	w.fastestClock = max(w.fastestClock, offset)
	if phone {
		w.slowestPhone = min(w.slowestPhone, offset)
	}
	return offset
}

// overlap excuses a lower term only if it was already open when the higher one began, or the time that it was numbered
// by could be behind the higher one's. Either way, its server must not have been frozen since.
func (w *World) overlap(lower, higher event.Term, at time.Duration) bool {
	low, known := w.openings[lower]
	high, knownToo := w.openings[higher]
	if !known || !knownToo { // it ended within the batch that opened it
		return true
	}
	woke := slices.ContainsFunc(low.by.wakings, func(t time.Duration) bool { return max(low.at, high.at) < t && t <= at })
	numberedBy := min(high.most, time.Duration(higher.Number())*termEvery) // the number can only narrow the excuse
	return !woke && (low.at < high.at+closeOpenings || low.least < numberedBy+closeOpenings)
}

// termCount is the place of a term among all that any server has opened, from 1.
func (w *World) termCount(term event.Term) (n int) {
	for opened := range w.openings {
		if opened <= term {
			n++
		}
	}
	return n
}

// takeOutsideWrite sends a write to one server, whether or not it is the one that the phones have. If it is frozen,
// the request waits in its socket.
func (m *machine) takeOutsideWrite(line) {
	l := m.leader
	w := m.world
	if l == nil || m.stranger {
		return
	}
	o := &outsideWrite{Write: w.compose(20)}
	l.whenAwake(func() {
		if l.core.Term() != 0 {
			o.try(l)
		}
		w.outside = append(w.outside, o)
	})
}

// freeze has a second server take over from a frozen one, which wakes to a write.
func (a *author) freeze() {
	a.say("server_starts B disk=own\nwait 2s\nserver_paused A for=%s", a.between(8*time.Second, 20*time.Second))
	a.say("wait 7s\nwrite %s", a.some())
	a.say("outside_write_to A\nwait %s", a.while())
}

// oversleep has one phone miss some terms, and then be the first to reach a blank server.
func (a *author) oversleep() {
	sleeper := a.one()
	a.say("phone_changes_side %d side=2", sleeper)
	for range 2 {
		a.say("server_dies A\nserver_starts A disk=own\nwait 3s")
	}
	a.say("write all\nwait 3s\nwrite %d\nserver_dies A\nserver_changes_side C side=2", sleeper)
	a.say("server_starts C disk=blank\nwait %s\npartition_heals", a.while())
}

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
)

// An opening is when a term was opened, and by whom.
type opening struct {
	at     time.Duration
	by     *leader
	offset time.Duration // of its clock
}

// woke does what a host does when its process has been frozen.
func (l *leader) woke(frozenFor time.Duration) {
	if frozenFor > pauseAfter {
		l.wakings = append(l.wakings, l.world.now)
		l.core.Interrupted(l.now(), lookAgain)
	}
}

// overlap excuses a lower term only if its server's clock was behind the time that the higher one was numbered by,
// or if it was already open when the higher one began. Either way, its server must not have been frozen since.
func (w *World) overlap(lower, higher event.Term, at time.Duration) bool {
	low, known := w.openings[lower]
	high, knownToo := w.openings[higher]
	if !known || !knownToo { // it ended within the batch that opened it
		return true
	}
	woke := slices.ContainsFunc(low.by.wakings, func(t time.Duration) bool { return max(low.at, high.at) < t && t <= at })
	return !woke && (w.behindAnEarlierClock(low) || w.aheadOfTime(higher, low.at) || low.at < high.at+closeOpenings)
}

// behindAnEarlierClock reports whether a term was opened by a slow clock, after one that was less so.
func (w *World) behindAnEarlierClock(o opening) bool {
	for _, other := range w.openings {
		if other.at <= o.at && o.offset < min(other.offset, 0) {
			return true
		}
	}
	return false
}

// aheadOfTime reports whether a term's number was still ahead of the site's true age at some time. A server with a
// wrong clock can bring that about, by going by it, or by its phones' wrong ones in its place.
func (w *World) aheadOfTime(term event.Term, at time.Duration) bool {
	const termEvery = time.Second / 4
	return w.skewed && time.Duration(term.Number())*termEvery > at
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

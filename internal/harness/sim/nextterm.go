package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// A server goes on in a new term to close a page, as a quiet one does after a day, and when it has stood still. Its roll
// call goes on too, so that term does not move the time from which its standing must hold. A story's `day` makes the
// daily term come within seconds.

// A rollCall is what the simulator expects of a server's.
type rollCall struct {
	first     event.Term    // in which it began; zero once the server has closed a term for anything but a freeze
	termSince time.Duration // when the last term was opened
	frozen    bool          // the server has been frozen since then
}

// followTerm is told the term that the server has open after each drain, or zero.
func (l *leader) followTerm(term event.Term) {
	w, roll := l.world, &l.roll
	if term == 0 && !roll.frozen {
		roll.first = 0
	}
	if term == 0 || term == l.term {
		return
	}
	w.logf("%s opens %s", l.machine.name, term)
	l.term = term
	switch {
	case roll.first == 0 || l.knowsOfRival():
		roll.first = term
		l.opened = w.now
	case roll.frozen:
		w.reach(WentOnAfterFreeze)
	case w.day != 0 && w.now-roll.termSince >= w.day:
		w.reach(DayEnded)
	}
	roll.termSince = w.now
	roll.frozen = false
	l.noteOpening(term)
}

// knowsOfRival reports whether the server's roster has another's term, above the one in which its roll call began.
func (l *leader) knowsOfRival() bool {
	return slices.ContainsFunc(l.core.Roster().Vector(), func(log event.Span) bool {
		opened, known := l.world.openings[log.Term]
		return log.Term > l.roll.first && known && opened.by != l
	})
}

// woke does what a host does when its process has been frozen. The server must then know of its phones what it knew before.
func (l *leader) woke(frozenFor time.Duration) {
	if frozenFor <= pauseAfter {
		return
	}
	w := l.world
	l.wakings = append(l.wakings, w.now)
	l.roll.frozen = true
	wait := lookAgain
	if len(w.machines) == 1 {
		wait = 0
	}
	before := l.committed().Snapshot().Standing().Unheard
	l.core.Interrupted(l.now(), wait)
	if after := l.committed().Snapshot().Standing().Unheard; !slices.Equal(before, after) {
		w.record.Fail(fmt.Errorf("%w: %s had not heard %q before a freeze, and %q after it", check.ErrDiffers, l.machine.name, before, after))
	}
	l.fed()
}

// DrawWithStalls is a seed's story, in which the servers often stand still. Half of the stalls are too short for a spare
// to take over.
func DrawWithStalls(seed uint64) string {
	stalls := &author{Rand: rand.New(rand.NewPCG(seed, 3))}
	return draw(seed, func(a *author) {
		if stalls.IntN(3) > 0 {
			return
		}
		length := stalls.between(pauseAfter, pick(stalls, 3*time.Second, 15*time.Second))
		for _, server := range pick(stalls, "A", "B", "AB", "ABC") {
			a.say("server_paused %c for=%s", server, length)
		}
		a.say("wait %s", pick(stalls, 0, length, length+2*time.Second))
	})
}

package sim

import (
	"fmt"

	"lifeboat/internal/event"
	"lifeboat/internal/server"
	"lifeboat/internal/sim/check"
)

// checkActs notes each revocation once a server stops calling it pending, and demands it of every later server that
// says whole. Like a safe write, it must outlive every server and any two phones.
func (l *leader) checkActs(standing server.Standing) error {
	w, known := l.world, l.core.Roster()
	for _, d := range w.phones {
		member, _ := known.Member(d.id)
		done, isDone := w.revokedAt[d.id]
		switch {
		case member.Revoked && !isDone && len(l.core.Pending()) == 0:
			w.revokedAt[d.id] = w.now
		case !isDone || member.Revoked || standing.State != server.Whole || l.opened <= done || l.core.Term() == 0:
		case !w.onWord && len(w.stolen) == 0 && len(w.forgetful) < event.SafeCopies:
			return fmt.Errorf("%w: the revocation of %s was called done at %s, and %s is whole without it", check.ErrStranger, d.name, done, l.machine.name)
		}
	}
	return nil
}

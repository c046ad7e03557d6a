package sim

import (
	"time"

	"lifeboat/internal/host/peer"
)

// strandedFor is how long a server that has taken over for stranded phones waits for them.
const strandedFor = 10 * time.Second

// outOfReach cuts a server off from every phone, and from no other server, as at a headquarters.
func (m *machine) outOfReach(l line) {
	m.world.lasting(l, func(by int) { m.remote += by })
}

// standing is what a leader tells its peers.
func (l *leader) standing() peer.Standing {
	phones := l.core.PhonesInTouch()
	l.hadPhones = l.hadPhones || phones > 0
	return peer.Standing{Leading: !l.core.Revoked(), Term: l.durableTerm, Phones: phones, HadPhones: l.hadPhones}
}

// ownStanding is what a leader compares its peers with. It need not wait for its disk to know its own term.
func (l *leader) ownStanding() peer.Standing {
	own := l.standing()
	own.Term = l.core.Term()
	return own
}

// phonesAreStranded reports whether more phones can reach only this spare than its leader has.
func (m *machine) phonesAreStranded() bool {
	w := m.world
	leader := m.following
	if !m.hears(leader, m.spare.engine.Roster()) {
		return false
	}
	stranded := 0
	for _, d := range w.living() {
		if d.app.link == nil && w.reaches(&d.radio, &m.radio) && !w.reaches(&d.radio, &leader.radio) {
			stranded++
		}
	}
	return stranded > leader.leader.core.PhonesInTouch()
}

// headquarters has a spare that no phone can reach lose its link to the leader for a while.
func (a *author) headquarters() {
	a.say("server_out_of_reach B for=%s\nserver_starts B disk=own\nwait 2s", a.between(10*time.Second, time.Minute))
	a.say("server_changes_side B side=2\nwait %s", a.between(2*time.Second, 10*time.Second))
	a.say("write %s\noutside_write_to B", a.some())
	a.awhile()
	a.say("server_changes_side B side=0")
}

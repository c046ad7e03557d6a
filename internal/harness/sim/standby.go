package sim

import (
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/model/unlock"
)

// standbyWaits is less than a host's wait, so that standbys are also called when they need not have been.
const standbyWaits = time.Second

// prepareStandby gives a machine that is off a key and a blank disk, and has the chief server tell the phones of it.
func (m *machine) prepareStandby(line) {
	if m.running() {
		return
	}
	m.format(m.world.kits.inUse)
	m.standbyDisk = m.disk
	m.world.asOperator(func(chief *leader) error {
		chief.core.MeetStandby(m.id.Cert, "https://"+m.name, wire.Version, unlock.OwnKit, nil, true)
		return nil
	})
}

// standsBy reports whether a machine was prepared as a standby, and no phone has given it a roster since.
func (m *machine) standsBy() bool {
	return m.disk == m.standbyDisk && roster.Load(m.disk, m.id.Site).Highest() == 0
}

// awaitCall has a standby take over as a host does: for one phone that can reach no leader or, while it hears a
// leader, for more of them than that has. It knows of no revocation, its own included.
func (m *machine) awaitCall() {
	w := m.world
	stranded := 0
	for _, d := range w.living() {
		if d.app.link == nil && d.app.paused == 0 && w.reaches(&d.radio, &m.radio) {
			stranded++
		}
	}
	if stranded == 0 {
		m.calledSince = w.now
	}
	led := 0
	heard := m.outrankedBy(m.storedRoster(), peer.Standing{})
	if heard != nil {
		led = heard.leader.core.PhonesInTouch()
	}
	if stranded > led && w.now-m.calledSince > standbyWaits {
		w.logf("the standby %s is called", m.name)
		w.reach(StandbyCalled)
		m.waiting = false
		m.lead(false)
		if heard != nil {
			m.leader.staysUntil = w.now + strandedFor
		}
	}
}

// standby prepares one or two, may revoke one, and wakes them at any moment: beside the server, as it dies, or after.
func (a *author) standby() {
	boxes := []string{"S", "T"}[:pick(a, 1, 1, 2)]
	for _, box := range boxes {
		a.say("standby_prepared %s", box)
	}
	a.awhile()
	if a.IntN(4) == 0 {
		a.say("operator_revokes_server S")
		a.pause()
	}
	wake := func() {
		for _, box := range boxes {
			a.say("server_starts %s disk=own clock_offset=%s", box, pick(a, "0s", "0s", a.wrongClock()))
			a.pause()
		}
	}
	if a.IntN(2) == 0 {
		wake()
		a.awhile()
	}
	switch a.IntN(4) {
	case 0:
		a.say("server_changes_side S side=1\nphone_changes_side %s side=1", a.some())
	case 1:
		a.say("server_paused A for=%s", 3*a.while())
	default:
		a.say("server_dies A disk=%s\nserver_dies B disk=destroyed\nserver_dies C disk=destroyed", a.fate())
	}
	a.care()
	wake()
	a.say("wait %s", a.between(time.Second, 20*time.Second))
	a.awhile()
	if a.IntN(3) == 0 {
		a.say("server_dies S disk=%s", a.fate())
		a.start(a.server())
	}
}

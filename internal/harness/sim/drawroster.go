package sim

import (
	"fmt"
	"time"
)

// This file draws the faults that mislead a roll call. Each ends with a server that meets only some of the phones,
// since that is when a roster's faults show.

// meetOnly kills every server, and starts one that has only some phones in reach for a while.
func (a *author) meetOnly(phones, disk string) {
	a.say("server_dies A disk=unsynced_lost\nserver_dies B disk=destroyed\nserver_dies C disk=destroyed")
	a.say("phone_changes_side all side=1\nphone_changes_side %s side=0\nserver_changes_side A side=0", phones)
	a.say("server_starts A disk=%s", disk)
	a.say("wait %s\npartition_heals", a.between(3*time.Second, 20*time.Second))
}

// damagedRoster rots the roster of the first phone to reach a blank server, or of a server that is restarted twice.
func (a *author) damagedRoster() {
	a.say("write all\nwait 2s")
	if a.IntN(2) == 0 {
		phone := a.one()
		a.lose("phone_roster_rots %d", phone)
		a.meetOnly(span(phone, phone), "blank")
		return
	}
	a.say("server_dies A disk=unsynced_lost\nserver_roster_rots A")
	a.say("phone_changes_side all side=1\nserver_starts A disk=own\nwait 3s")
	phone := a.one()
	a.meetOnly(span(phone, phone), "own")
}

// tornFounding opens a story. The site is founded in its second term, and the phone that joined then may lose the
// first term's part of the roster, which has all the others.
func (a *author) tornFounding() {
	last := a.phones
	a.phones++
	a.say("server_dies A disk=unsynced_lost\nserver_starts A disk=own\nwait 2s\nphone_joins\nwait 2s\nwrite all\nwait 3s")
	a.say("phone_changes_side %d side=1\nwrite 0\nwait 2s", last)
	a.lose("phone_roster_rots %d", last)
	a.meetOnly(span(last, last), "blank")
}

// restoredWitness enrols a phone while few are awake, and then rolls one of those back to before it.
func (a *author) restoredWitness() {
	old := a.phones
	awake := a.IntN(min(a.phones, 3))
	a.say("write all\nwait 2s\nphone_backup 0 image=witness")
	a.say("phone_changes_side all side=1\nphone_changes_side %s side=0\nwait 9s", span(0, awake))
	a.say("phone_joins\nwait 5s\nwrite %d n=2\nwait 1s", old)
	a.phones++
	a.say("phone_changes_side all side=1")
	a.lose("phone_restored 0 image=witness")
	a.meetOnly(span(0, old-1), "blank")
}

// foundersApart adds phones while the first ones are in a drawer. Before a site's first write, that needs no witness.
func (a *author) foundersApart() {
	old := a.phones
	a.say("server_backup A image=old\nphone_changes_side all side=1")
	for range 3 {
		a.say("phone_joins\nwait 2s")
		a.phones++
	}
	a.say("write %s\nwait 2s", span(old, a.phones-1))
	a.meetOnly(span(0, old-1), pick(a, "blank", "image:old"))
	if a.IntN(3) == 0 {
		a.say("operator_confirms_roster")
	}
}

// clonesByTurns uses one phone's folder on two devices that are never in reach together, and each start afresh.
func (a *author) clonesByTurns() {
	first := a.one()
	second := a.phones
	if a.losses == 0 {
		return
	}
	a.lose("phone_cloned %d side=2", first)
	a.phones++
	for range 2 + a.IntN(4) {
		a.say("phone_changes_side %d side=2\nphone_power_cut %[1]d\nwrite %[1]d", first)
		a.say("phone_changes_side %d side=0\nphone_power_cut %[1]d\nwait %s", second, a.between(5*time.Second, 20*time.Second))
		first, second = second, first
	}
	a.say("partition_heals")
}

// actInTheDark gives up a phone that holds a write, at any stage of a roll call, and may lose the server straight after.
func (a *author) actInTheDark() {
	phone := a.one()
	a.say("phone_offline %s for=40s\nwait 200ms\nwrite %d", pick(a, span(phone, phone), "all"), phone)
	if a.IntN(2) == 0 {
		a.outage()
	}
	a.pause()
	if a.IntN(2) == 0 {
		a.say("operator_writes_off %d", phone)
	} else {
		a.lose("operator_revokes %d", phone)
	}
	a.say("wait %s", a.between(10*time.Millisecond, 20*time.Second))
	if a.IntN(2) == 0 {
		a.outage()
	}
}

func span(first, last int) string { return fmt.Sprintf("%d-%d", first, last) }

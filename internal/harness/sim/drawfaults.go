package sim

import "time"

// faults is the deck that a story's own is dealt from. Every story also has outages.
var faults = []func(*author){
	func(a *author) { a.say("server_dies %s disk=%s", a.server(), a.fate()) },
	func(a *author) { a.start(a.server()) },
	func(a *author) { a.say("server_backup %s image=%s", a.server(), pick(a, "old", "older")) },
	func(a *author) { a.say("server_disk_full %s for=%s", a.server(), a.while()) },
	func(a *author) { a.say("server_corrupted %s records=%d cache=%d", a.server(), a.IntN(4), a.IntN(4)) },
	func(a *author) { a.say("channel_down for=%s", a.while()) },
	func(a *author) { a.say("channel_degraded latency=%s for=%s", pick(a, "300ms", "2s"), a.while()) },
	func(a *author) { a.strain("server_paused %s for=%s", a.server(), 3*a.while()) },
	func(a *author) { a.strain("phone_paused %s for=%s", a.some(), 3*a.while()) },
	func(a *author) { a.strain("server_disk_slow %s fsync=%s for=%s", a.server(), a.while(), 3*a.while()) },
	func(a *author) { a.strain("phone_disk_slow %s fsync=%s for=%s", a.some(), a.while(), 3*a.while()) },
	func(a *author) { a.say("faults_end") },
	(*author).partition,
	(*author).partition,
	func(a *author) { a.say("partition_heals") },
	func(a *author) { a.say("phone_changes_side %s side=%d", a.some(), a.IntN(2)) },
	func(a *author) { a.say("drop_replies %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_asleep %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_offline %s for=%s", a.some(), 3*a.while()) },
	func(a *author) { a.say("phone_blackholed %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_garbled %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_roams %s latency=%s", a.some(), pick(a, "0s", "500ms")) },
	func(a *author) { a.say("phone_power_cut %s", a.some()) },
	func(a *author) { a.say("phone_clock %s offset=%s", a.some(), a.wrongClock()) },
	func(a *author) { a.say("phone_storage_squeeze %s budget=%d", a.some(), pick(a, 1, 5000, 10000)) },
	func(a *author) { a.say("phone_joins"); a.phones++ },
	func(a *author) { a.lose("phone_lost %d", a.one()) },
	func(a *author) { a.lose("phone_wiped %d", a.one()) },
	func(a *author) {
		a.lose("phone_corrupted %d %s", a.one(), pick(a, "records=1", "records=3", "records=10", "only=roster"))
	},
	func(a *author) { a.lose("operator_revokes %d", a.one()) },
	func(a *author) { a.say("phone_forges %d", a.one()) },
	(*author).restore,
	(*author).rollBack,
	(*author).reboots,
	(*author).thinOut,
	(*author).readsFail,
	(*author).budgetCut,
	(*author).rotation,
	(*author).photos,
	(*author).theft,
	(*author).damagedRoster,
	(*author).restoredWitness,
	(*author).clonesByTurns,
	(*author).actInTheDark,
	(*author).foundersApart,
	(*author).revokeTooSoon,
	(*author).actsOfAnotherShift,
	(*author).headquarters,
	(*author).standby,
	(*author).retirement,
	(*author).paperwork,
	(*author).freeze,
	(*author).oversleep,
	func(a *author) { a.say("operator_accepts_review") },
	func(a *author) { a.say("operator_writes_off %d undo=%s", a.one(), pick(a, "", "", "yes")) },
	func(a *author) { a.say("operator_writes_off_gaps undo=%s", pick(a, "", "", "yes")) },
	func(a *author) { a.say("operator_revokes_server %s", a.server()) },
	func(a *author) { a.say("foreign_phones") },
	func(a *author) { a.say("foreign_server X cert=%s", pick(a, "own", "copied")) },
}

// strain starts a fault while writes are on their way, and may then see whether they arrive with no other to help.
func (a *author) strain(format string, args ...any) {
	a.say("write %s %s", a.some(), pick(a, "n=1", "n=20", "n=2 bytes=5000"))
	a.say("wait %s", a.between(time.Millisecond, time.Second))
	a.say(format, args...)
	a.awhile()
	if a.IntN(3) == 0 {
		a.say("wait %s\nfaults_end", 3*a.while())
	}
}

// retirement has a leaver go on writing, and may lose the server at any step of it.
func (a *author) retirement() {
	leaver := a.one()
	a.say("write %d n=2\noperator_retires %[1]d", leaver)
	for range a.IntN(3) {
		a.say("wait %s\nwrite %d\nsync all", a.between(100*time.Millisecond, 5*time.Second), leaver)
	}
	if a.IntN(2) == 0 {
		a.outage()
	}
}

func (a *author) fate() string { return pick(a, "destroyed", "unsynced_lost") }

// wrongClock is 1970, an hour out, or a year ahead.
func (a *author) wrongClock() string { return pick(a, "-500000h", "-1h", "1h", "8760h") }

func (a *author) start(server string) {
	a.say("server_starts %s disk=%s clock_offset=%s",
		server, pick(a, "blank", "blank", "own", "own", "image:old", "image:older"), pick(a, "0s", "0s", "0s", "0s", a.wrongClock()))
}

// outage kills a server under writes and starts one, which may itself die in mid-rebuild.
func (a *author) outage() {
	if a.IntN(3) == 0 {
		a.say("drop_replies %s for=1s", a.some())
	}
	a.care()
	a.pause()
	for _, server := range []string{"A", "B", "C"}[:pick(a, 1, 2, 3, 3)] {
		a.say("server_dies %s disk=%s", server, a.fate())
	}
	a.care()
	a.pause()
	next := a.server()
	a.start(next)
	if a.IntN(3) == 0 {
		a.say("server_dies %s disk=%s after_messages=%d", next, a.fate(), 1+a.IntN(15*a.phones))
		a.say("wait %s", a.while())
		a.start(pick(a, next, a.server()))
	}
}

func (a *author) partition() {
	far := a.server()
	side := pick(a, 1, 1, 2)
	a.say("server_changes_side %s side=%d", far, side)
	a.say("phone_changes_side %s side=%d", a.some(), side)
	a.start(pick(a, far, a.server()))
}

// rollBack starts a server from an image that is some writes old.
func (a *author) rollBack() {
	server := a.server()
	a.say("server_backup %s image=old", server)
	a.awhile()
	a.say("server_dies %s disk=destroyed", server)
	a.say("server_starts %s disk=image:old", pick(a, server, a.server()))
}

// reboots restarts a phone with writes in its outbox, and then kills the servers while some phones are away.
// The event that links two boots may then come late, or never.
func (a *author) reboots() {
	phone := a.one()
	a.say("phone_backup %d image=kept", phone)
	for range 1 + a.IntN(3) {
		a.say("write %d n=%d\nwait %s", phone, pick(a, 1, 2, 9), a.between(2*time.Millisecond, time.Second))
		a.say(pick(a, "phone_backup %d image=kept", "drop_replies %d for=1s", "sync %d"), phone)
		a.say("phone_power_cut %d", phone)
	}
	a.say("write %d n=%d", phone, pick(a, 2, 9, 20))
	a.awhile()
	a.say("phone_offline %s for=%s", a.some(), 3*a.while())
	if a.IntN(2) == 0 {
		a.lose("phone_restored %d image=kept", phone)
	}
	a.outage()
}

// theft has a stolen server go on stamping for the phones near it, while a replacement revokes it.
func (a *author) theft() {
	a.say("server_changes_side A side=1\nphone_changes_side %d side=1\nserver_starts B disk=blank", a.one())
	a.say("wait %s", a.between(2*time.Second, 20*time.Second))
	a.say("operator_revokes_server A")
	a.awhile()
	if a.IntN(2) == 0 {
		a.say("server_dies B disk=destroyed\nserver_changes_side C side=1\nserver_dies A\nserver_starts C disk=blank\nwait %s", a.while())
	}
	a.say("partition_heals")
}

// thinOut writes more than small budgets hold, so that custody has to move pages about.
func (a *author) thinOut() {
	a.say("retention %s budget=%d scope=%s", pick(a, "all", a.some()), pick(a, 12000, 16000, 24000), a.scope())
	for range 1 + a.IntN(4) {
		a.say("write %d n=8 bytes=%d", a.one(), pick(a, 200, 600))
		a.pause()
		a.say("sync %s", pick(a, "all", a.some()))
		a.pause()
	}
}

func (a *author) lose(format string, args ...any) {
	if a.losses > 0 {
		a.losses--
		a.say(format, args...)
	}
}

// restore rolls a phone back, or makes it a clone of another.
func (a *author) restore() {
	source := a.one()
	a.say("phone_backup %d image=kept", source)
	a.awhile()
	a.lose("phone_restored %d image=kept copy_of=%d", pick(a, source, a.one()), source)
}

package sim

import (
	"fmt"
	"time"
)

// shareFaults is dealt beside the other faults, at a site whose pages are kept as shares.
var shareFaults = []func(*author){
	(*author).fillPages,
	(*author).fillPages,
	(*author).shifts,
	(*author).album,
	(*author).album,
	(*author).shrinkingBudgets,
	(*author).leavers,
	(*author).squeezeAll,
	(*author).sealedTwice,
	(*author).bothRelease,
	(*author).fewAnswer,
	(*author).forgerAmongFew,
	func(a *author) { a.spoil("phone_forges_symbols") },
	func(a *author) { a.spoil("phone_symbols_rot") },
	func(a *author) { a.say("retention %d keep_all=yes", a.one()) },
	func(a *author) { a.say("operator_sets absent-after=%s", pick(a, 3*a.sync, 6*a.sync)) },
}

// codedSite has enough phones for shares, budgets that leave little readable, and a few pages that are large enough to code.
func (a *author) codedSite(seed uint64) {
	a.phones = 5 + a.IntN(1+a.IntN(9))
	if a.IntN(60) == 0 {
		a.phones = 28 + a.IntN(10) // about where each phone's part changes from a half to a quarter
	}
	a.losses = a.phones - 2
	a.sync = time.Duration(pick(a, 3, 3, 8, 20)) * time.Second
	a.say("site seed=%d phones=%d wards=%d patients=%d page=%d sync=%s latency=%s fsync=%s work=%s spellings=%d",
		seed, a.phones, 1+a.IntN(3), 1+a.IntN(8), pick(a, 4, 8, 8), a.sync,
		pick(a, "2ms", "20ms", "200ms"), pick(a, "1ms", "10ms", "300ms"), pick(a, "0s", "10ms", "200ms"), spellingsOfSeed(seed))
	a.say("retention all budget=%d", a.budget())
	for range a.IntN(3) {
		a.say("retention %s budget=%d scope=%s max_age=%s", a.some(), a.budget(), pick(a, "site", "site", a.scope()), pick(a, "0s", "0s", "5s"))
	}
	for range 1 + a.IntN(2) {
		a.fillPages()
	}
}

func (a *author) budget() int { return pick(a, 30_000, 45_000, 60_000, 90_000, 150_000) }

// fillPages closes a page or two, and mostly leaves time for shares to be sent and plain copies released.
func (a *author) fillPages() {
	a.say("write %d n=%d bytes=%d", a.one(), pick(a, 8, 12, 17), pick(a, 1200, 2000))
	a.syncs("all", a.IntN(4))
}

func (a *author) syncs(phones string, count int) {
	for range count {
		a.say("wait %s\nsync %s", a.between(300*time.Millisecond, 3*time.Second), phones)
	}
	a.pause()
}

// halves parts the phones in two.
func (a *author) halves() (first, second string) {
	cut := 1 + a.IntN(a.phones-1)
	return fmt.Sprintf("0-%d", cut-1), fmt.Sprintf("%d-%d", cut, a.phones-1)
}

// album puts large bodies among the other writes of a page or two, often with room for only some of them.
func (a *author) album() {
	a.say("retention %s budget=%d", pick(a, "all", "all", a.some()), pick(a, 120_000, 200_000, 400_000))
	for range 1 + a.IntN(3) {
		a.say("write %d n=%d bytes=%d", a.one(), pick(a, 1, 1, 2, 9), pick(a, 33_000, 40_000))
		a.say("write %d n=%d bytes=1500", a.one(), pick(a, 1, 3, 6))
	}
	a.syncs("all", a.IntN(5))
}

// shifts has two groups take turns, so that pages close while some of the counted phones are away.
func (a *author) shifts() {
	on, off := a.halves()
	for range 2 + a.IntN(2) {
		length := a.sync * time.Duration(2+a.IntN(3))
		a.say("phone_offline %s for=%s\nwrite %s n=%d bytes=1200\nwait %s", off, length, on, pick(a, 1, 2, 4), length)
		on, off = off, on
	}
}

// shrinkingBudgets leaves phones less room a step at a time, as a history that grows does.
func (a *author) shrinkingBudgets() {
	phones := pick(a, "all", a.some())
	for range 1 + a.IntN(3) {
		a.say("phone_budget_cut %s percent=%d", phones, pick(a, 105, 120, 140, 170))
		a.syncs("all", 2)
	}
}

// squeezeAll has every phone ask at once to be released from more, until there is nothing left to spare.
func (a *author) squeezeAll() {
	for range 3 + a.IntN(4) {
		a.say("phone_budget_cut all percent=%d", pick(a, 102, 110))
		a.syncs("all", 2)
	}
}

// leavers has staff go home with their phones and tell nobody, while others arrive.
func (a *author) leavers() {
	for range 1 + a.IntN(3) {
		a.lose("phone_lost %d", a.one())
		a.say("phone_joins budget=%d", a.budget())
		a.phones++
		a.fillPages()
	}
}

// sealedTwice has a replacement code a dead term's last page, and then hear of more of it from a phone that was given up.
func (a *author) sealedTwice() {
	late := a.one()
	next := a.server()
	a.say("write %d n=%d bytes=3000\nwait 2s\nsync all\nwait 1s", a.one(), pick(a, 2, 3, 5))
	a.say("phone_changes_side all side=1\nphone_changes_side %d side=0\nwrite %d bytes=500\nwait 2s", late, late)
	a.say("server_dies A disk=destroyed\nserver_dies B disk=destroyed\nserver_dies C disk=destroyed")
	a.say("partition_heals\nphone_changes_side %d side=2\nserver_starts %s disk=blank\nwait 4s\noperator_writes_off %d", late, next, late)
	a.syncs("all", 4)
	a.say("partition_heals\noperator_writes_off %d undo=yes", late)
	a.syncs("all", a.IntN(4))
}

// bothRelease has a second server take the phones over while the first lives on, and then gives some of them back.
// Each may then release on the strength of what the other has released.
func (a *author) bothRelease() {
	far := pick(a, "B", "C")
	a.say("server_changes_side %s side=1\nserver_starts %s disk=blank\nphone_changes_side %s side=1", far, far, pick(a, "all", a.some()))
	a.syncs("all", 3)
	for range 1 + a.IntN(3) {
		first, second := a.halves()
		side := a.IntN(2)
		a.say("phone_changes_side %s side=%d\nphone_changes_side %s side=%d", first, side, second, 1-side)
		pick(a, (*author).shrinkingBudgets, (*author).fillPages)(a)
	}
}

// fewAnswer has a blank server meet too few phones to decode, and then the others.
func (a *author) fewAnswer() {
	_, away := a.halves()
	a.say("phone_offline %s for=%s", away, 3*a.while())
	a.outage()
}

// forgerAmongFew leaves three phones, of which one has forged its symbols. The server must tell which, since it needs
// all that the other two have. If they are then short of room, it needs the right symbols of the forger too.
func (a *author) forgerAmongFew() {
	if a.losses != a.phones-2 {
		return
	}
	a.losses = 0
	a.syncs("all", 3)
	a.say("server_dies A\nserver_dies B\nserver_dies C\nphone_lost 3-%d\nphone_forges_symbols %d n=50", a.phones-1, a.IntN(3))
	if a.IntN(2) == 0 {
		a.say("phone_budget_cut 0-2 percent=%d\nwait 2s", pick(a, 70, 80, 90))
	}
	a.say("server_starts %s disk=blank", a.server())
}

// spoil damages symbols, often just before they are needed.
func (a *author) spoil(step string) {
	a.lose("%s %d n=%d", step, a.one(), pick(a, 1, 3, 50))
	if a.IntN(2) == 0 {
		a.outage()
	}
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/harness/drill/scenario"
)

// harmfulSteps each count as losing the phones that they select. A story leaves two phones unharmed.
var harmfulSteps = []scenario.Action{
	scenario.PhoneLost, scenario.PhoneWiped, scenario.PhoneCorrupted, scenario.PhoneRestored, "phone_roster_rots", "operator_revokes",
}

// withPeers lets the phones of two stories in three copy to each other, and adds spells with no server to those.
// It has dice of its own, so the rest of a seed's story is the same with or without.
func withPeers(story string, seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 11))}
	if a.IntN(3) == 0 {
		return story
	}
	lines := slices.Collect(strings.Lines(story))
	a.phones = settingsOf(parseLine(lines[0])).founders
	a.losses = a.phones - 2
	for _, text := range lines {
		if l := parseLine(text); slices.Contains(harmfulSteps, l.verb) {
			a.losses -= len(must(scenario.ParseSelector(l.subject)).List(a.phones))
		}
	}
	lines[0] = fmt.Sprintf("%s native=%s powered=%s\n", strings.TrimSpace(lines[0]), pick(a, "all", "all", a.some()), pick(a, "", a.some()))
	if seed%4 >= 2 { // with no throw of the dice
		lines[0] = strings.TrimSpace(lines[0]) + " edges=yes\n"
	}
	for range a.IntN(3) {
		a.story.Reset()
		pick(a, a.darkSpell, a.darkSpell, a.oneSideServed)()
		lines = slices.Insert(lines, 1+a.IntN(len(lines)), a.story.String())
	}
	if a.IntN(4) == 0 {
		a.story.Reset()
		a.longOutage()
		lines = slices.Insert(lines, 1+a.IntN(len(lines)), a.story.String())
	}
	return strings.Join(lines, "")
}

// longOutage leaves backlogs on holders, and may destroy the replacement at any moment while it takes them in.
func (a *author) longOutage() {
	for _, server := range []string{"A", "B", "C"} {
		a.say("server_dies %s disk=%s", server, a.fate())
	}
	for range 1 + a.IntN(3) {
		a.say("write %d n=%d\nwait %s", a.one(), 17+a.IntN(20), a.between(time.Second, 12*time.Second))
		if a.IntN(3) == 0 {
			pick(a, peerFaults...)(a)
		}
	}
	if a.IntN(4) == 0 {
		a.say("phone_clock %s offset=24h\nwait 1s", a.some())
	}
	for range a.IntN(3) {
		server := a.server()
		a.start(server)
		a.say("write %s\nserver_dies %s disk=%s after_messages=%d", a.some(), server, a.fate(), 1+a.IntN(15*a.phones))
		a.say("wait %s", a.between(time.Second, 6*time.Second))
		if a.IntN(2) == 0 {
			a.lose("phone_lost %d", a.one())
		}
	}
	a.start(a.server())
}

// darkSpell has staff write with no server, among faults, and may then lose an author before a server starts.
func (a *author) darkSpell() {
	a.care()
	for _, server := range []string{"A", "B", "C"} {
		a.say("server_dies %s disk=%s", server, a.fate())
	}
	a.say("wait %s", a.between(time.Second, 10*time.Second))
	for range 2 + a.IntN(8) {
		if a.IntN(3) == 0 {
			pick(a, peerFaults...)(a)
		}
		a.care()
		a.say("wait %s", a.between(20*time.Millisecond, 5*time.Second))
	}
	if a.IntN(3) == 0 {
		a.say("views_settle")
	}
	victim := a.one()
	for range a.IntN(3) {
		victim = a.one()
		a.lose("phone_lost %d", victim)
	}
	if a.IntN(2) == 0 {
		a.say("phone_offline %s for=%s", a.some(), 3*a.while())
	}
	a.start(a.server())
	a.say("wait %s", a.between(500*time.Millisecond, 8*time.Second))
	switch a.IntN(6) {
	case 0:
		a.lose("operator_revokes %d", victim)
	case 1:
		a.say("operator_retires %d", a.one())
	case 2:
		a.say("phone_sends_file %d", a.one())
	}
}

// oneSideServed has some phones write through others that still have a server.
func (a *author) oneSideServed() {
	cut := a.some()
	a.say("phone_cut_from_servers %s for=%s", cut, 3*a.while())
	for range 1 + a.IntN(4) {
		a.say("write %s\nwait %s", cut, a.between(200*time.Millisecond, 8*time.Second))
	}
}

var peerFaults = []func(*author){
	func(a *author) { a.say("hub_swallows %d for=%s", a.one(), 3*a.while()) },
	func(a *author) { a.say("hub_lies %s for=%s", a.some(), 3*a.while()) },
	func(a *author) { a.say("phone_garbled %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_isolated %s for=%s", a.some(), a.while()) },
	func(a *author) { a.say("phone_changes_network %s", a.some()) },
	func(a *author) { a.say("phone_changes_side %s side=%d", a.some(), a.IntN(2)) },
	func(a *author) { a.say("partition_heals") },
	func(a *author) { a.say("phone_power_cut %s", a.some()) },
	func(a *author) { a.say("phone_clock %s offset=%s", a.some(), a.wrongClock()) },
	func(a *author) { a.say("phone_storage_squeeze %s budget=%d", a.some(), pick(a, 1, 10000, 30000)) },
	func(a *author) { a.say("phone_disk_slow %d fsync=%s for=%s", a.one(), a.while(), a.while()) },
	func(a *author) {
		a.say("%s %s for=%s", pick(a, "phone_paused", "phone_asleep", "phone_blackholed", "drop_replies", "phone_reads_fail"), a.some(), a.while())
	},
	func(a *author) { a.say("write %d n=%d bytes=20000\nwrite %[1]d", a.one(), 1+a.IntN(2)) },
	func(a *author) { a.lose("phone_cloned %d side=%d\nwrite all", a.one(), a.IntN(2)) },
	func(a *author) { a.lose("phone_corrupted %d records=3", a.one()) },
	func(a *author) { a.lose("phone_lost %d", a.one()) },
}

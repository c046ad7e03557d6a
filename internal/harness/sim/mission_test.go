package sim_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

var (
	missionStaff = flag.Int("staff", 16, "the phones of the mission whose staff is replaced; a multiple of four")
	missionSeed  = flag.Int("mission", 1, "that mission's seed")
)

// A mission's day lasts 40 s here, and its week one day. Each week a quarter of the staff go home with their phones,
// and nobody tells the server.
func TestAllPhonesAreReplacedOverAMission(t *testing.T) {
	t.Parallel()
	const weeks, writesInShift, budget = 6, 24, 120_000
	staff := *missionStaff
	var story strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&story, format+"\n", args...) }
	say("site seed=%d phones=%d wards=4 page=16 sync=4s\nretention all budget=%d\noperator_sets absent-after=40s\nwait 5s", *missionSeed, staff, budget)
	for week := range weeks {
		first := week * staff / 4
		last := first + staff - 1
		for shift := range 2 {
			say("phone_offline %d-%d/2 for=20s", first+1-shift, last)
			say("write %d n=%d bytes=1500\nwait 20s", first+shift, writesInShift)
		}
		say("expect %d-%d local=0 stamped=0 within=10s", first, last)
		for range staff / 4 {
			say("phone_joins budget=%d", budget)
		}
		say("wait 3s")
		say("phone_lost %d-%d", first, first+staff/4-1)
	}
	w, err := sim.Begin(story.String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	const writes = weeks * 2 * writesInShift
	fewest, readable := w.Coverage()
	t.Logf("%d of %d writes rest on symbols; it takes %d phones to lose one; the fullest phone can read %.0f%%", w.Coded(), writes, fewest, 100*readable)
	if w.Coded() < writes/2 {
		t.Error("most of the history is still in plain copies, so this shows little about shares")
	}
	if err := w.Continue(fmt.Sprintf("server_dies A disk=destroyed\nserver_starts B disk=blank\nexpect B missing=0 events=%d within=2m", writes)); err != nil {
		t.Error(err)
	}
}

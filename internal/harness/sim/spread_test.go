package sim_test

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

// These stories need more phones than a write has spread copies. Those that do not are in testdata.
func TestEveryWriteSpreads(t *testing.T) {
	const (
		twoHubs = "site phones=62 wards=6 native=0-1 powered=0-1 sync=10s page=64\n"
		// Phones 1 and 62-71 are on a network of their own, and 2 is a browser that walks.
		islands   = "site phones=72 wards=6 native=0-1 powered=0-1 sync=10s\nwait 5s\nserver_dies A disk=destroyed\nphone_changes_side 1,62-71 side=1\nwait 1m\n"
		walksOver = "phone_changes_side 2 side=1\nphone_changes_network 2\nwait 30s\n"
		walksBack = "phone_changes_side 2 side=0\nphone_changes_network 2\nwait 30s\n"
		codedSite = "site phones=39 wards=6 native=0-2 powered=0-2 sync=10s page=256\n"
		scoped    = codedSite + "retention 3-38 strict=no scope=touched"
		// Phones 3, 7 and 11 are one ward.
		awayWard    = "site phones=12 wards=4 native=0 powered=0 sync=20s\nwait 30s\nphone_changes_side 3-11/4 side=1\n"
		wardReturns = "server_dies A disk=destroyed\nwait 3s\npartition_heals\nwait 20s\nwrites_spread 0"
		fewAtWork   = "wait 20s\nphone_asleep 15-38 for=5m\nwrite 3-8 n=50 bytes=200\nwait 1m\nwrites_spread 0-2"
	)
	for name, story := range map[string]string{
		"to phones in pockets":         twoHubs + outage + "phone_pocketed 8-61\nwait 30s\nwrite 2-7 n=3\nwrites_spread 0-1",
		"to phones that have a scope":  twoHubs + "retention 2-61 scope=touched\n" + outage + "write all\nwrites_spread 0-1",
		"past phones that are full":    twoHubs + outage + "phone_storage_squeeze 2-25 budget=3000\nwait 5s\nwrite 26-61\nwrites_spread 0-1",
		"again when its holders leave": twoHubs + outage + "write all\nwait 20s\nphone_lost 2-31\nwait 2m\nwrites_spread 0-1",
		"from a hub that began with no copies": "site phones=62 wards=6 native=0-1 sync=10s\nwait 5s\nphone_asleep 1,40-61 for=1m\n" + outage +
			"write 2-39\nwait 20s\nphone_lost 0,2-12\nwait 40s\nwrites_spread 0-1",
		"if it was saved just before the server died": "site phones=39 wards=6 native=0-2 powered=0-2 sync=1m\nwait 5s\nwrite 3-8\n" +
			"expect all local=0 stamped=0 within=2s\nserver_dies A disk=destroyed\nwrites_spread 0-2",
		"on its author, if that is all of its ward": "site phones=7 wards=6 native=0 powered=0 sync=1m\nwait 5s\nwrite 1-5 n=3\n" +
			"expect all local=0 stamped=0 within=2s\nserver_dies A disk=destroyed\nwrites_spread 0",
		"to a ward that was away when the server started": awayWard + "server_dies A disk=unsynced_lost\nserver_starts A disk=own\nwait 5s\nwrite 1-2 n=5\nwait 50s\n" + wardReturns,
		"to a ward that was away for long":                awayWard + "write 1-2 n=5\nwait 11m\n" + wardReturns,
		"the same, if it comes back in pockets":           awayWard + "write 1-2 n=5\nphone_pocketed 3-11/4\nwait 11m\n" + wardReturns,
		"the same, if the API wrote it":                   awayWard + "outside_write_to A\nwait 1m\n" + wardReturns,
		"at a hotspot that has only one ward": "site phones=24 wards=2 native=0-1 powered=0-1 sync=10s\nwait 5s\nphone_offline 1-23/2\n" + outage +
			"write 0-22/2\nwrites_spread 0\nexpect all copied=0",
		"to another network, on one visit of a phone that walks": islands + walksOver + "write 3-61\nwait 20s\n" + walksBack + walksOver +
			"phone_lost 0,2-61\npartition_heals\nserver_starts B disk=blank\nexpect B events=59 within=1m",
		"to a server on another network, on one visit": islands + "server_starts B disk=blank\nserver_changes_side B side=1\n" + walksOver +
			"write 3-61\nwait 20s\n" + walksBack + walksOver + "expect B events=59",
		"from a hotspot, on a phone's first trip": "site phones=72 wards=6 native=0-1 powered=0-1 sync=10s\nwait 5s\nserver_dies A disk=destroyed\n" +
			"phone_changes_side 1,36-71 side=1\nwait 30s\nwrite 3-35\nwait 5s\nserver_starts B disk=blank\nserver_changes_side B side=1\n" + walksOver + "expect B events=33",

		"a picture":                           twoHubs + outage + "take_pictures 2 bytes=40000\nwrites_spread 0-1",
		"a hub's own picture":                 twoHubs + outage + "take_pictures 0 bytes=40000\nwrites_spread 0-1",
		"a picture, to phones in pockets":     twoHubs + outage + "phone_pocketed 8-61\nwait 30s\ntake_pictures 2\nwrites_spread 0-1",
		"a picture, from hubs that lack it":   "site phones=62 wards=6 native=0-1 sync=10s\nwait 5s\nphone_asleep 1 for=1m\n" + outage + "take_pictures 2\nwait 20s\nphone_lost 0,2-30\nwait 40s\nwrites_spread 0-1",
		"a record that no message would hold": "site phones=12 wards=6 native=0-1 powered=0-1 sync=30s\n" + outage + "write_long 2 bytes=900000\nwrites_spread 0-1",
		"a picture that was saved just before the server died": "site phones=39 wards=6 native=0-2 powered=0-2 sync=1m\nwait 5s\ntake_pictures 3\n" +
			"expect all local=0 stamped=0 within=2s\nserver_dies A disk=destroyed\nwrites_spread 0-2",

		"with a server, where phones keep less than the tail's age":   scoped + " max_age=30s\nwait 20s\nwrite 3-38 n=2 bytes=200\nwait 1m\nwrites_spread 0-2",
		"with a server, where too few of a ward have a page's shares": scoped + "\n" + fewAtWork,
		"the same, where phones have an age and no scope":             codedSite + "retention 3-38 strict=no max_age=30s\n" + fewAtWork,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := sim.Begin(story, nil); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// On a small site, receipts can give every ward the index of a write whose body is on three phones.
func TestAWriteThatEveryWardHasOnlyNamedIsStillSpread(t *testing.T) {
	t.Parallel()
	const story = `site phones=7 wards=6 native=0 powered=0 sync=10m
wait 5s
write 1-5 n=3
wait 3s
write 1-5
wait 3s
write 1-5
wait 3s
server_dies A disk=destroyed
writes_spread 0`
	if _, err := sim.Begin(story, nil); err != nil {
		t.Fatal(err)
	}
}

// Too few of this phone's ward are at work for their shares to return the day's pages, so it keeps those whole, whatever its own rule.
func TestAPhoneWithAScopeAndAnAgeRevealsNoMoreThanADay(t *testing.T) {
	t.Parallel()
	const story = `site phones=39 wards=6 native=0-2 powered=0-2 sync=10s page=64 day=1m
retention 3-38 strict=no scope=touched max_age=30s
wait 20s
phone_asleep 15-38
write 3-6 n=48 bytes=400
wait 2m
expect 10 readable=192
server_dies A disk=unsynced_lost
phone_clock all offset=25h
server_starts A disk=own clock_offset=25h
expect 10 readable=0 within=2m`
	if _, err := sim.Begin(story, nil); err != nil {
		t.Fatal(err)
	}
}

// countIn counts the messages of a kind in the part of a story's log that follows one of its lines.
func countIn(t *testing.T, story, after, kind string) int {
	t.Helper()
	var log strings.Builder
	if _, err := sim.Begin(story, &log); err != nil {
		t.Fatal(err)
	}
	_, rest, found := strings.Cut(log.String(), "> "+after)
	if !found {
		t.Fatalf("the log has no step %q", after)
	}
	return strings.Count(rest, kind)
}

func TestSpreadingSendsNothingOnceAllHaveTheirPart(t *testing.T) {
	t.Parallel()
	story := raidedSite + outage + "write all\ntake_pictures 3\nwait 20s\nwait 1m\n"
	if n := countIn(t, story, "wait 1m", "*wire.Spread") + countIn(t, story, "wait 1m", "*wire.Holding"); n > 0 {
		t.Errorf("%d messages crossed with nothing written", n)
	}
}

func TestAnOutageSpreadsNothingThatSyncsHaveSpread(t *testing.T) {
	t.Parallel()
	if n := countIn(t, raidedSite+"write all\nwait 20s\n"+outage, "server_dies", "*wire.Spread"); n > 0 {
		t.Errorf("%d batches crossed", n)
	}
}

func TestAServerFetchesSpreadCopiesOnceAndThenReleasesThem(t *testing.T) {
	t.Parallel()
	story := raidedSite + outage + "write 3-12\nwait 20s\nphone_lost 0-12\nserver_starts B disk=blank\n" +
		"expect B events=10 from_holders=10 within=10s\nexpect 13-38 spread=0 within=1m\nwrites_spread 0-2"
	if n := countIn(t, story, "server_starts B", "*wire.AskCarried"); n == 0 || n > 10 {
		t.Errorf("ten authors' writes took %d requests", n)
	}
}

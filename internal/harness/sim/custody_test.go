package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/harness/sim"
)

// A full-size site has 180 phones, and each has room for about a quarter of its 147 pages. This one has the same
// phones and the same share, with fewer and smaller pages.
const (
	sitePhones = 180
	siteWards  = 6
)

func busySite(t *testing.T) *sim.World {
	t.Helper()
	var story strings.Builder
	fmt.Fprintf(&story, "site phones=%d wards=%d patients=40 page=32 sync=5m\nretention all budget=%d\nwait 5s\n", sitePhones, siteWards, 105_000)
	for round := range 48 {
		fmt.Fprintf(&story, "write %d-%d/23 n=4 bytes=240\nwait 2s\n", round%19, sitePhones-1)
		if round%8 == 7 {
			story.WriteString("sync all\nwait 5s\n")
		}
	}
	story.WriteString("expect all local=0 stamped=0 within=5s\n")
	w, err := sim.Begin(story.String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestCustodyOutlivesTheServerAndManyPhones(t *testing.T) {
	w := busySite(t)
	fewest, share := w.Coverage()
	if t.Logf("the thinnest write is on %d phones; the fullest phone has %.0f%% of the history", fewest, 100*share); share > 0.35 {
		t.Fatal("the phones have more room than a real site's")
	}
	if fewest < 12 {
		t.Errorf("a write is on only %d phones, where any two may be lost and twelve are wanted", fewest)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for draw := range 100 {
		order := random.Perm(sitePhones)
		if err := w.Survives(func(phone int) bool { return order[phone] < sitePhones/2 }); err != nil {
			t.Errorf("half %d: %v", draw, err)
		}
	}
	for ward := range siteWards {
		if err := w.Survives(func(phone int) bool { return phone%siteWards == ward }); err != nil {
			t.Errorf("ward %d: %v", ward, err)
		}
	}
	if err := w.Continue("server_dies A disk=destroyed\nphone_lost 0-177/2\nserver_starts B disk=blank\n" +
		"expect B state=caught-up missing=0 events=1536 within=1m"); err != nil {
		t.Error(err)
	}
}

// Two groups of phones take turns, so each keeps every other write of one page. One phone of the second group outlives
// the server, and what it alone had must be copied out again before it is lost with the next.
func TestAPageFullOfHolesIsCopiedOutAgain(t *testing.T) {
	const turn = "phone_offline %s for=9s\nwait 1s\nwrite %d\nwait 12s\n"
	story := "site phones=9 page=64 sync=30m\nwait 5s\nphone_changes_side 6-8 side=1\n" +
		strings.Repeat(fmt.Sprintf(turn+turn, "3-5", 0, "0-2", 3), 20) + `
		expect all local=0 stamped=0
		server_dies A disk=destroyed
		phone_lost 0-4
		partition_heals
		server_starts B disk=blank
		wait 15s
		operator_writes_off 0-4
		expect B state=gaps events=20 missing=20 within=5s
		sync all
		wait 10s
		server_dies B disk=destroyed
		phone_lost 5
		server_starts C disk=blank
		expect C events=20 within=30s`
	if _, err := sim.Play(story, nil); err != nil {
		t.Fatal(err)
	}
}

package sim_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/sim"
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

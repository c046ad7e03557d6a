package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

const latex = `{"type":"patient","key":"P-1","kind":"allergy","body":{"substance":"latex"}}`

// calledMirror sets one up as the manual says: it is given no address, and the site is given its.
func (s *site) calledMirror(leader *server) *server {
	mirror := s.blank("mirror", anyPort, "--mirror")
	run(s.t, "setting", "mirror", "--data", leader.dir, mirror.url)
	return mirror
}

// readingsOf gives the detail of each entry in the access log for the director's readings of a chart.
func (s *server) readingsOf(key string) string {
	log := run(s.t, "access", "--data", s.dir, "--json", "--who", "director")
	return gjson.Get(log, fmt.Sprintf(`entries.#(chart.key==%q)#.detail|@ugly`, key)).Raw
}

const onceAtAMirror = `["at a mirror"]`

func TestHeadquartersReadsChartsFromItsCopyAndTheSiteLearnsWhoDid(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	secret := strings.TrimSpace(run(t, "token", "--data", first.dir, "--name", "director"))
	mirror := site.calledMirror(first)
	phones[0].register("P-1", "Yusuf")
	phones[0].register("P-2", "Zara")
	phones[0].input(latex)
	mirror.awaitCopy(6)
	eventually(t, "the chart is whole at headquarters", func() bool {
		_, chart := mirror.ask(secret, "charts/patient/P-1", "")
		return gjson.Get(chart, "[patient.allergies.0.substance,standing.state,partial]|@ugly").Raw == `["latex","whole",false]`
	})
	if _, board := mirror.ask(secret, "board", ""); !strings.Contains(board, "Zara") {
		t.Errorf("the board is %s", board)
	}
	if status, _ := mirror.ask(secret, "writes", latex); status < http.StatusBadRequest {
		t.Errorf("a write at the mirror gets %d", status)
	}
	eventually(t, "the site's log has the reading", func() bool { return first.readingsOf("P-1") == onceAtAMirror })

	first.destroy()
	eventually(t, "the chart says that it may be old", func() bool {
		_, chart := mirror.ask(secret, "charts/patient/P-2", "")
		return gjson.Get(chart, "standing.stale").Bool() && gjson.Get(chart, "lacks").Str != "" && strings.Contains(chart, "cannot reach the site")
	})
	if got := mirror.readingsOf("P-1") + mirror.readingsOf("P-2"); got != onceAtAMirror+onceAtAMirror {
		t.Errorf("the mirror's log has %s", got)
	}
	second := site.blank("second", first.address()) // which is told of the mirror only by the phones
	eventually(t, "a replacement calls too, and gets the reading", func() bool {
		return second.status().State == "whole" && second.readingsOf("P-2") == onceAtAMirror
	})
}

// With no phone on, the reading is never safe. So the mirror keeps it, and hands it over again on each link.
func TestAReadingAtAMirrorIsListedOnceThoughItIsHandedOverTwice(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	secret := first.issue("director")
	mirror := site.calledMirror(first)
	phones[0].register("P-1", "Yusuf")
	phones[0].register("P-2", "Zara")
	mirror.awaitCopy(5)
	stopAll(phones)
	for _, key := range []string{"P-1", "P-2"} {
		eventually(t, "the chart is read at the mirror", func() bool {
			status, _ := mirror.ask(secret, "charts/patient/"+key+"?partial", "")
			return status == http.StatusOK
		})
		eventually(t, "the site's log has the reading", func() bool { return first.readingsOf(key) != "[]" })
		mirror.stop()
		mirror = site.serve("mirror", mirror.address(), "--mirror", "--kit", site.kit)
	}
	for _, at := range []*server{first, mirror} {
		if got := at.readingsOf("P-1"); got != onceAtAMirror {
			t.Errorf("the log of %s has %s", at.dir, got)
		}
	}
}

func TestAMirrorRaisesItsAlarmEvenWhileLockedAndACallEndsBoth(t *testing.T) {
	t.Parallel()
	site, first, _ := team(t, "amal", "bea", "chen")
	mirror := site.calledMirror(first)
	mirror.awaitCopy(3)
	eventually(t, "the mirror has heard the site, and locked its disk", func() bool {
		role := mirror.statusField("role")
		return time.Since(role.Get("site.last_contact").Time()) < time.Minute && !role.Get("site.alarm").Bool() && !role.Get("key_on_disk").Bool()
	})
	first.stop()
	mirror.stop()
	contact := filepath.Join(mirror.dir, "last-contact")
	stored, err := os.ReadFile(contact)
	check(t, err)
	last, err := time.Parse(time.RFC3339, string(stored))
	check(t, err)
	check(t, os.WriteFile(contact, []byte(last.Add(-11*time.Minute).Format(time.RFC3339)), 0o600)) // as if it had been off for so long
	mirror = site.serve("mirror", mirror.address(), "--mirror")
	mirror.awaitLog("has not heard the site for 11 minutes")
	says(t, run(t, "status", "--data", mirror.dir), "locked", "last contact", "has not heard the site")
	site.serve("first", lastingAddress(t), "--kit", site.kit) // at an address that the mirror does not know
	mirror.awaitLog("the site has been heard again")
}

func TestASiteSaysWhyItsCallFailsAndCopiesNothingToAnotherSitesMirror(t *testing.T) {
	t.Parallel()
	_, first, _ := team(t, "amal", "bea", "chen")
	other, elsewhere := newSite(t)
	mirror := other.blank("mirror", anyPort, "--mirror")
	refused(t, "https://", "setting", "mirror", "--data", first.dir, "ftp://hq")
	run(t, "setting", "mirror", "--data", first.dir, mirror.address(), elsewhere.url)
	eventually(t, "both refusals are shown", func() bool {
		return strings.Count(run(t, "status", "--data", first.dir), "another site's kit") == 2
	})
	if role := mirror.statusField("role"); role.Get("copy.entries").Int() != 0 || role.Get("site.last_contact").Exists() {
		t.Errorf("the other site's mirror says %s", role)
	}
	run(t, "setting", "mirror", "--data", first.dir, "--none")
	eventually(t, "it stops calling", func() bool { return !first.statusField("role.mirror_calls").Exists() })
}

func TestOneActionPacksEveryPatientInCareAndOneTakesThemIn(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	mirror := site.calledMirror(first)
	for i := 101; i <= 141; i++ {
		phones[0].input(fmt.Sprintf(`{"type":"patient","key":"P-%d","kind":"register","body":{"name":"Patient %d","ward":"ICU","admit":true}}`, i, i))
	}
	phones[0].input(`{"type":"patient","key":"P-101","kind":"allergy","body":{"substance":"latex"}}`)
	phones[0].input(`{"type":"patient","key":"P-141","kind":"discharge","body":{"outcome":"home"}}`)
	awaitAll("safe", phones[0])
	mirror.awaitCopy(3 + 43)
	refused(t, "no patient in care", "evacuate", "--data", first.dir, "--ward", "Maternity", "--out", site.path("none.zip"))
	if _, err := os.Stat(site.path("none.zip")); err == nil {
		t.Error("an empty pack was left")
	}

	for _, from := range []*server{first, mirror} {
		pack := from.dir + ".zip"
		list := run(t, "evacuate", "--data", from.dir, "--ward", "ICU", "--to", "Base", "--out", pack)
		says(t, list, "Patients packed: 40.", "latex", "Patient 140")
		if file, _ := os.ReadFile(pack); strings.Contains(list, "P-141") || strings.Contains(string(file), "P-101") {
			t.Errorf("the list has a patient who has left, or the pack shows a wristband:\n%s", list)
		}
		_, base, _ := team(t, "dara", "eli", "fay")
		code := list[strings.LastIndex(strings.TrimSpace(list), "\n")+1:]
		refused(t, "40 of the pack's 40 files", "admit", "--data", base.dir, "--code", "0000-0000-0000-0000-0000", pack)
		says(t, run(t, "admit", "--data", base.dir, "--code", code, "--ward", "Recovery", pack), "Patient 101", "Patient 140")
		secret := strings.TrimSpace(run(t, "token", "--data", base.dir, "--name", "test"))
		if _, board := base.ask(secret, "board?ward=Recovery", ""); gjson.Get(board, `patients.#(name%"Patient*")#|#`).Int() != 40 || !strings.Contains(board, "latex") {
			t.Errorf("the receiving ward has %.500s", board)
		}
		first.kill() // the mirror packs what it has
	}
}

func TestAMirrorThatWasSetUpByTheLastReleaseGoesOnDiallingItsSite(t *testing.T) {
	t.Parallel()
	old, err := filepath.Abs("../../../bin/lifeboat-0.8.0")
	check(t, err)
	if _, err := os.Stat(old); err != nil && os.Getenv("CI") == "" {
		t.Skip("it needs the release that scripts/other-releases builds")
	}
	otherPrograms.Store(t, old)
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	phones[0].register("P-1", "Yusuf")
	mirror.awaitCopy(1)
	mirror.stop()
	upgraded.end(site, first, phones)
	mirror = site.serve("mirror", mirror.address(), "--mirror") // --peer and the kit were needed only the first time
	phones[0].input(latex)
	mirror.awaitCopy(2)
	says(t, run(t, "evacuate", "--data", mirror.dir, "--out", site.path("pack.zip")), "Yusuf", "latex")
	eventually(t, "it shows its last contact", func() bool { return mirror.statusField("role.site.last_contact").Exists() })
}

package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

// prepareStandby prepares a folder with the command's three flags, at an address that is free.
func (s *site) prepareStandby(name string) (url string) {
	s.t.Helper()
	url = "https://" + lastingAddress(s.t)
	run(s.t, "standby", "--data", s.path(name), "--kit", s.kit, "--url", url)
	return url
}

// switchOn starts a standby as its machine's boot does.
func (s *site) switchOn(name string, args ...string) *server {
	s.t.Helper()
	p := start(s.t, append([]string{"serve", "--data", s.path(name)}, args...)...)
	p.awaitLog("msg=listening")
	return &server{process: p, dir: s.path(name)}
}

type standby struct{ Key, URL, State string }

func (s *server) standbys() []standby {
	var st struct{ Standbys []standby }
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return st.Standbys
}

// staysBlank fails if a standby takes the lead or a record in the time that phones and spares need to make up their minds.
func (s *server) staysBlank() {
	s.t.Helper()
	time.Sleep(7 * time.Second)
	if st := s.status(); st.State != "standby" || strings.Contains(s.stderr.String(), "taking over") {
		s.t.Fatalf("the standby is %s:\n%s", st.State, &s.stderr)
	}
}

func TestAStandbyWithAFlatClockReplacesTheServerWithNoInput(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 10, phones...)
	url := site.prepareStandby("box")
	if got := first.standbys(); len(got) != 1 || got[0].URL != url || got[0].State != "ready" {
		t.Fatalf("the server lists %+v", got)
	}
	before := first.export()
	first.destroy()
	write("local", 2, phones...)

	box := site.switchOn("box", "--rig", `{"ClockOffset":-1700000000000000000}`)
	awaitAll("safe", phones...)
	box.await("whole", 36)
	startsWith(t, box.export(), before)
	box.kill()
	again := site.switchOn("box")
	write("safe", 1, phones...)
	hasEachOnce(t, again.export(), phones...)
	refused(t, "another server", "standby", "--data", again.dir, "--kit", site.kit, "--url", url)
	again.stop()
	refused(t, "holds records", "standby", "--data", again.dir, "--kit", site.kit, "--url", url)
}

func TestAStandbyTakesNothingWhilePhonesCanReachTheServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 3, phones...)
	url := site.prepareStandby("box")
	box := site.switchOn("box")
	box.awaitLog("This standby is ready")
	phones[0].stop()
	phones[0] = site.runPhone("amal", "--server", url)
	write("safe", 1, phones...)
	box.staysBlank()
	box.stop()
	site.prepareStandby("box") // which refuses a folder that has a record
}

func TestAStandbyThatHearsNoServerWaitsForAPhone(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	site.prepareStandby("box")
	for _, p := range phones {
		p.stop()
	}
	first.destroy()
	box := site.switchOn("box")
	box.staysBlank()
	site.runPhone("amal")
	eventually(t, "it has taken over", func() bool { return box.status().Events == 3 })
}

func TestTwoStandbysAtOnceEndAsOneServerAndOneSpare(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "dara")
	write("safe", 5, phones...)
	site.prepareStandby("left")
	site.prepareStandby("right")
	first.destroy()
	servers := []*server{site.switchOn("left"), site.switchOn("right")}
	write("safe", 5, phones...)
	eventually(t, "one is whole, and the other does not lead", func() bool {
		a, b := servers[0].status(), servers[1].status()
		servers[0], servers[1] = servers[1], servers[0]
		return b.State == "whole" && b.Events == 40 && (a.State == "spare" || a.State == "standby")
	})
	hasEachOnce(t, servers[0].export(), phones...)
}

func TestARevokedStandbyIsGivenNothing(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	url := site.prepareStandby("box")
	run(t, "revoke", "server", "--data", first.dir, "--kit", site.kit, first.standbys()[0].Key[:8])
	box := site.switchOn("box")
	box.awaitLog("has been revoked")
	first.destroy()
	box.staysBlank()
	phones[0].stop()
	site.runPhone("amal", "--server", url).awaitLog("that server has been revoked")
	if st := box.status(); st.Events != 0 || st.Stamping {
		t.Errorf("it has %+v", st)
	}
}

func TestAStandbyNeedsTheSitesServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	first.stop()
	refused(t, "nothing was overwritten", "standby", "--data", first.dir, "--kit", site.kit, "--url", first.url)
	refused(t, "no phone knows this standby", "standby", "--data", site.path("box"), "--kit", site.kit, "--url", "https://"+lastingAddress(t))
}

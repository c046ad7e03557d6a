package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// beginKitChange starts the command, and returns it with the code that it shows.
func (s *site) beginKitChange(at *server, newKit string) (command *process, code string) {
	s.t.Helper()
	command = start(s.t, "kit", "change", "--data", at.dir, "--new-kit", s.path(newKit))
	eventually(s.t, "the new kit's code is shown", func() bool { return command.stdout.String() != "" })
	code, _, _ = strings.Cut(command.stdout.String(), "\n")
	return command, code
}

func (s *site) agree(code string, phones ...*phone) {
	for _, p := range phones {
		run(s.t, "phone", "agree", "--data", s.path(p.name), code)
	}
}

// changeKit has some phones agree to a new kit, which the site uses from then on. It returns the path of the old one.
func (s *site) changeKit(at *server, agreeing ...*phone) (oldKit string) {
	s.t.Helper()
	// A phone that has yet to follow the last change forgets, as it does so, any other code that it has been given.
	eventually(s.t, "those phones follow the kit in force", func() bool {
		lagging := at.statusField("kit.lagging").Array()
		return !slices.ContainsFunc(agreeing, func(p *phone) bool {
			return slices.ContainsFunc(lagging, func(name gjson.Result) bool { return name.Str == p.name })
		})
	})
	name := filepath.Base(s.kit) + "+"
	command, code := s.beginKitChange(at, name)
	s.agree(code, agreeing...)
	eventually(s.t, "the kit is changed", func() bool { return strings.Contains(command.stdout.String(), "The kit is changed") })
	oldKit, s.kit = s.kit, s.path(name)
	return oldKit
}

// awaitLagging waits until the new kit is in force on the server, and on every phone but those named.
func (s *server) awaitLagging(names ...string) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("only %q may trust the old kit", names), func() bool {
		kit := s.statusField("kit")
		return kit.Get("in_force").Bool() && fmt.Sprint(kit.Get("lagging").Array()) == fmt.Sprint(names)
	})
}

// awaitOldKitShutOut waits until the old kit no longer opens the server's disk.
func (s *server) awaitOldKitShutOut() {
	s.t.Helper()
	eventually(s.t, "the disk has only the new keys", func() bool {
		role := s.statusField("role")
		return !role.Get("old_kit_opens_disk").Bool() && !role.Get("key_on_disk").Bool() && !role.Get("locked").Bool()
	})
}

// postJSON calls the API, with a token if one is given.
func (s *server) postJSON(path, secret string, in any) (status int, out gjson.Result) {
	s.t.Helper()
	body, err := json.Marshal(in)
	check(s.t, err)
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.url+"/api/v1"+path, bytes.NewReader(body))
	check(s.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+secret)
	response, err := s.client().Do(request)
	check(s.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	check(s.t, err)
	return response.StatusCode, gjson.ParseBytes(body)
}

func (s *server) refusesKit(path, cause string) {
	s.t.Helper()
	text, err := os.ReadFile(path)
	check(s.t, err)
	if status, out := s.postJSON("/session", "", map[string]string{"kit": string(text)}); status != http.StatusForbidden || !strings.Contains(out.Raw, cause) {
		s.t.Errorf("signing in with %s gave %d %s", path, status, out.Raw)
	}
}

const oldKitRefused = "a kit that has been replaced"

func TestAChangedKitRebuildsTheSiteAndTheOldOneMakesNoServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 5, phones...)
	lab, signedIn := first.issue("lab"), first.signIn(site.kit)
	slip := first.invite("thief")
	authority := site.identityOf("first").Authority

	oldKit := site.changeKit(first, phones[:2]...)
	first.awaitLagging()
	write("safe", 1, phones...)
	before := first.export()
	first.refusesKit(oldKit, "has been replaced")
	first.awaitAnswer("the old kit's sign-in has ended", signedIn, http.StatusUnauthorized)
	first.awaitAnswer("the new kit signs in", first.signIn(site.kit), http.StatusOK)
	refused(t, "has been replaced", "kit", "check", "--kit", oldKit, "--data", first.dir)
	refused(t, "refused this phone", "phone", "join", "--data", site.path("thief"), slip)
	first.destroy()

	thief := site.serve("thiefs", first.address(), "--kit", oldKit)
	for _, p := range phones {
		p.awaitLog(oldKitRefused)
	}
	if st := thief.status(); st.Events != 0 || st.Stamping {
		t.Errorf("the old kit's server has %+v", st)
	}
	eventually(t, "it says why it waits", func() bool { return strings.Contains(thief.statusField("role.warnings").Raw, "has been replaced") })
	thief.kill()

	second := site.serve("second", first.address(), "--kit", site.kit+".print.txt")
	second.await("whole", 18)
	second.awaitAnswer("a token outlasts the change", lab, http.StatusOK)
	startsWith(t, second.export(), before)
	if !bytes.Equal(site.identityOf("second").Authority, authority) {
		t.Error("browsers would need another authority")
	}
	phones = append(phones, site.enrol(second, "dara")...)
	write("safe", 1, phones...)
	second.awaitLagging()
	hasEachOnce(t, second.export(), phones...)
	awaitSound(t, second.dir)

	// An archive still stands alone.
	signed := run(t, "checkpoint", "--data", second.dir)
	archive := run(t, "export", "--data", second.dir, "--format", "archive")
	run(t, "verify", "--archive", site.save("archive", archive), "--checkpoint", site.save("checkpoint", signed))
}

func TestALostKitIsChangedTwiceWhileAPhoneIsOff(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 2, phones...)
	phones = append(phones, site.enrol(first, "night")...)
	write("safe", 1, phones[3])
	phones[3].stop()
	first.awaitKeyOnDisk(false)
	lost := site.path("found-by-a-thief")
	check(t, os.Rename(site.kit, lost))

	site.changeKit(first, phones[:2]...)
	middle := site.changeKit(first, phones[1:3]...)
	first.awaitLagging("night")
	prints(t, "may still trust an older one: night.", "status", "--data", first.dir)
	first.refusesKit(lost, "has been replaced")
	first.refusesKit(middle, "has been replaced")
	stopAll(phones[:3])
	first.kill()

	// The phone that was off unlocks the server with the secret that it had, and follows the change with no word from its user.
	night := site.runPhone("night")
	first = site.serve("first", first.address())
	write("stamped", 1, night)
	first.awaitLagging()
	first.kill()
	site.serve("thiefs", first.address(), "--kit", middle)
	night.awaitLog(oldKitRefused)
}

func TestAThiefWithTheKitCannotChangeIt(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	thief := first.signIn(site.kit)
	his := site.enrol(first, "one", "two", "three")
	_, draft := first.postJSON("/kit-drafts", thief, nil)
	check(t, os.WriteFile(site.path("his.draft"), []byte(draft.Get("draft").Str), 0o600))
	command, code := site.beginKitChange(first, "his")

	site.agree(code, append(his, phones[0])...) // he has stolen one phone too
	command.awaitLog("1 of the 2 phones that it takes have agreed. Enrolled in the last three days, and so not counted: one, two, three.")
	run(t, "revoke", "phone", "--data", first.dir, "bea", "chen")
	command.awaitLog("Too few phones count")
	status, out := first.postJSON("/kits", thief, map[string]string{"draft": draft.Get("draft").Str})
	if status != http.StatusUnprocessableEntity || !strings.Contains(out.Raw, "2 phones must agree") {
		t.Errorf("asking for the kit gave %d %s", status, out.Raw)
	}
	refused(t, "mistyped", "phone", "agree", "--data", site.path("amal"), code[:len(code)-1])
	refused(t, "not a new one", "kit", "change", "--data", first.dir, "--new-kit", site.kit)
}

func TestAChangeOfKitOutlivesItsServerAtEachStep(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 2, phones...)
	operator := first.issue("operator", "--role", "operator")
	first.awaitNothingPending()

	// It dies while phones are agreeing. They tell its replacement again.
	command, code := site.beginKitChange(first, "new")
	site.agree(code, phones[0])
	command.awaitLog("1 of the 2")
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 6)
	site.agree(code, phones[1])

	// That dies once it has issued the kit. Either kit then makes a server.
	draft, err := os.ReadFile(site.path("new.draft"))
	check(t, err)
	eventually(t, "the kit is issued", func() bool {
		status, out := second.postJSON("/kits", operator, map[string]string{"draft": string(draft)})
		site.save("new", out.Get("kit").Str)
		return status == http.StatusCreated
	})
	second.refusesKit(site.path("new"), "newer than this server's")
	second.destroy()
	third := site.serve("third", first.address(), "--kit", site.path("new"))
	write("safe", 1, phones...)
	third.destroy()
	fourth := site.blank("fourth", first.address())
	write("safe", 1, phones...)
	fourth.await("whole", 12)
	fourth.awaitKeyOnDisk(false)

	// That one is killed when it has taken up the new kit, and has yet to end the old one. It restarts with no help.
	fourth.kill()
	site.serve("fourth", first.address(), "--kit", site.path("new")).kill()
	fourth = site.serve("fourth", first.address())
	write("safe", 1, phones...)
	eventually(t, "it warns", func() bool { return strings.Contains(fourth.statusField("role.warnings").Raw, "not finished") })

	prints(t, "The kit is changed", "kit", "change", "--data", fourth.dir, "--new-kit", site.path("new"))
	fourth.awaitLagging()
	fourth.await("whole", 15)
	hasEachOnce(t, fourth.export(), phones...)
}

func TestASpareAStandbyAndTheStickTakeUpANewKit(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t, newlyFounded)
	standby := l.first.standbys()[0].URL
	l.changeKit(l.first, l.phones[:2]...)
	eventually(t, "the spare knows that it is revoked", func() bool { return l.spare.statusField("role.revoked").Bool() })
	if state := l.first.standbys()[0].State; state != "revoked" {
		t.Errorf("the old kit's standby is %s", state)
	}
	write("safe", 1, l.phones...)
	l.first.awaitStick("current", 6)
	run(t, "kit", "check", "--kit", l.kit, "--copy", l.path("stick"))

	l.spare.stop()
	l.spare = l.blank("spare", l.spare.address())
	l.spare.awaitCopy(6)
	l.spare.awaitOldKitShutOut()
	run(t, "standby", "--data", l.path("standby"), "--kit", l.kit, "--url", standby)
	l.first.destroy()
	write("safe", 1, l.phones...)
	l.spare.destroy()
	box := l.switchOn("standby")
	box.await("whole", 11)

	stopAll(l.phones)
	box.kill()
	alone := l.blank("alone", anyPort, "--copy", l.path("stick"))
	eventually(t, "the stick gives what it had", func() bool { return alone.status().Events == 6 })
}

func TestFilesThatWereLockedUnderTheOldKitStillOpen(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	away := site.enrol(first, "ambulance")[0]
	write("safe", 1, away)
	stopAll(phones)
	first.stop()
	away.writeSecret()
	awaitAll("local", away)
	away.stop()
	first = site.serve("first", first.address())
	for i, p := range phones {
		phones[i] = site.runPhone(p.name)
	}
	write("safe", 1, phones...)
	site.changeKit(first, phones[:2]...)
	first.awaitLagging("ambulance")

	first.receive(site.handOver("ambulance"))
	if !readsNote("export", "--partial", "--data", first.dir) {
		t.Error("the handover file gave nothing")
	}
	stopAll(phones)
	old := site.rescueFile("ambulance")
	for _, consent := range [][]string{{"--kit", site.kit}, {site.rescueFile("amal"), site.rescueFile("bea"), site.rescueFile("chen")}} {
		if !readsNote(append([]string{"phone", "export", "--partial", old}, consent...)...) {
			t.Errorf("%q did not open the rescue file", consent)
		}
	}
	refused(t, "not from the site of that kit", "phone", "export", "--partial", "--kit", site.path("kit"), site.rescueFile("amal"))
}

func TestASpareThatIsLeftRunningSignsNobodyInWithTheOldKit(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 1, phones...)
	spare := site.serve("spare", anyPort, "--kit", site.kit, "--peer", first.url)
	eventually(t, "the spare has the records", func() bool { return spare.statusField("role.copy.entries").Int() == 3 })
	oldKit := site.changeKit(first, phones...)
	first.awaitLagging()
	eventually(t, "the spare is told", func() bool { return spare.statusField("role.revoked").Bool() })
	spare.refusesKit(oldKit, "revoked")
	first.stop()
	eventually(t, "the spare takes over", func() bool { return !spare.statusField("role.spare").Bool() })
	spare.refusesKit(oldKit, "revoked")
}

func TestNamingTheKitInForceIsNotCalledAChange(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	site.changeKit(server, site.enrol(server, "amal", "bea", "chen")...)
	if said := run(t, "kit", "change", "--data", server.dir, "--new-kit", site.kit); !strings.HasPrefix(said, "Nothing was changed") {
		t.Error(said)
	}
}

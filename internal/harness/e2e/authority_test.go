package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

func (s *server) issue(name string, args ...string) string {
	s.t.Helper()
	return strings.TrimSpace(run(s.t, append([]string{"token", "--data", s.dir, "--name", name}, args...)...))
}

// signIn shows the kit, and returns the secret of the browser's cookie.
func (s *server) signIn(kitPath string) string {
	kit, err := os.ReadFile(kitPath)
	check(s.t, err)
	body, err := json.Marshal(map[string]string{"kit": string(kit)})
	check(s.t, err)
	response, err := s.client().Post(s.url+"/api/v1/session", "application/json", bytes.NewReader(body))
	check(s.t, err)
	defer response.Body.Close()
	if len(response.Cookies()) != 1 {
		s.t.Fatalf("a sign-in gave %s", response.Status)
	}
	return response.Cookies()[0].Value
}

func (s *server) awaitAnswer(what, secret string, code int) {
	s.t.Helper()
	eventually(s.t, what, func() bool { return s.answer(secret) == code })
}

type role struct {
	Spares, Warnings []string
	Revoked          bool
}

func (s *server) role() role {
	var st struct{ Role role }
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return st.Role
}

// withSpare is a site of three phones, one record each, and a spare that the phones know.
func withSpare(t *testing.T) (s *site, first, second *server, phones []*phone) {
	s, first = newSite(t)
	phones = s.enrol(first, "ana", "bo", "cy")
	second = s.blank("second", anyPort, "--peer", first.url)
	first.awaitLog("phones are told of another server")
	write("safe", 1, phones...)
	second.awaitCopy(3)
	return s, first, second, phones
}

// reboot has the leader come back as the spare of the server that took over.
func (s *site) reboot(leader, spare *server) *server {
	leader.kill()
	spare.await("whole", 3)
	back := s.serve(filepath.Base(leader.dir), leader.address())
	back.awaitCopy(3)
	return back
}

// revokeSpare revokes the second of a site's two servers.
func (s *site) revokeSpare(leader *server) {
	run(s.t, "revoke", "server", "--data", leader.dir, "--kit", s.kit, leader.otherKey())
}

func (s *server) otherKey() string {
	var st struct {
		Servers []struct {
			Key  string
			This bool
		}
	}
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	for _, known := range st.Servers {
		if !known.This {
			return known.Key
		}
	}
	s.t.Fatal("no other server is listed")
	return ""
}

func TestASpareGoesByTheRostersTokens(t *testing.T) {
	t.Parallel()
	s, first, second, _ := withSpare(t)
	lab := first.issue("lab")
	second.awaitAnswer("the spare takes the leader's token", lab, http.StatusOK)
	first = s.reboot(first, second)
	run(t, "token", "--data", second.dir, "--revoke", "lab")
	first.awaitAnswer("the former leader refuses a token that its own folder has", lab, http.StatusUnauthorized)
}

func TestAChangeOfTokensThatCannotReachTheLeaderFails(t *testing.T) {
	t.Parallel()
	s, first, second, _ := withSpare(t)
	first.issue("lab")
	first = s.reboot(first, second)
	refused(t, second.url, "token", "--data", first.dir, "--revoke", "lab")
	refused(t, second.url, "token", "--data", first.dir, "--name", "other")
	refused(t, "no token is named", "token", "--data", second.dir, "--revoke", "nobody")
	first.kill()
	refused(t, "another server may still honour the token", "token", "--data", first.dir, "--revoke", "lab")
}

func TestASlipAndASignInThatAnotherServerEndedStayDead(t *testing.T) {
	t.Parallel()
	s, first, second, _ := withSpare(t)
	lostLink, lostSignIn := first.invite("amal"), first.signIn(s.kit)
	first = s.reboot(first, second)
	second.invite("amal")
	run(t, "token", "--data", second.dir, "--revoke", "console")
	if got := second.answer(second.signIn(s.kit)); got != http.StatusOK {
		t.Errorf("a sign-in after the sign-out gets %d", got)
	}
	s.reboot(second, first)
	if got := first.answer(lostSignIn); got != http.StatusUnauthorized {
		t.Errorf("the browser that was signed out gets %d", got)
	}
	refused(t, "a newer one was made", "phone", "join", "--data", s.path("finder"), lostLink)
}

func TestASignInToABlankServerOutlastsNewsOfOlderSignOuts(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	phones := s.enrol(first, "ana", "bo", "cy")
	write("safe", 1, phones...)
	run(t, "token", "--data", first.dir, "--revoke", "console")
	for _, p := range phones {
		p.kill()
	}
	first.destroy()
	second := s.blank("second", first.address())
	signIn := second.signIn(s.kit)
	for _, p := range phones {
		s.runPhone(p.name)
	}
	second.await("whole", 3)
	if got := second.answer(signIn); got != http.StatusOK {
		t.Errorf("the operator who is watching the rebuild gets %d", got)
	}
}

func TestASignInEndsAfterItsWeek(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	first.await("whole", 0)
	signIn := first.signIn(s.kit)
	files, err := filepath.Glob(filepath.Join(first.dir, "tokens", "*.json"))
	check(t, err)
	now, err := os.ReadFile(files[0])
	check(t, err)
	for days, want := range map[int]int{6: http.StatusOK, 8: http.StatusUnauthorized} {
		made := time.Now().AddDate(0, 0, -days)
		aged := regexp.MustCompile(`"made":"[^"]*"`).ReplaceAllString(string(now), `"made":"`+made.Format(time.RFC3339)+`"`)
		for release, text := range map[string]string{"this release": aged, "0.5.0": `{"version":1,"name":"console","role":"operator"}`} {
			check(t, os.WriteFile(files[0], []byte(text), 0o600))
			check(t, os.Chtimes(files[0], made, made))
			if got := first.answer(signIn); got != want {
				t.Errorf("a sign-in of %s that is %d days old gets %d", release, days, got)
			}
		}
	}
}

func TestATokenNamedConsoleOutlivesItsServer(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	write("safe", 1, s.enrol(first, "ana", "bo", "cy")...)
	secret := first.issue("console", "--role", "operator")
	first.awaitNothingPending()
	first.destroy()
	second := s.blank("second", first.address())
	second.await("whole", 3)
	if got := second.answer(secret); got != http.StatusOK {
		t.Errorf("the replacement answers it with %d", got)
	}
}

func (s *server) awaitNothingPending() {
	s.t.Helper()
	eventually(s.t, "nothing is pending", func() bool { return !strings.Contains(run(s.t, "status", "--data", s.dir), "pending") })
}

func TestAThiefsTokenEndsWithHisServersRevocation(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	phones := s.enrol(first, "ana", "bo", "cy", "stolen")
	write("safe", 1, phones...)
	first.kill()
	phones[3].kill()
	second := s.blank("second", first.address())
	second.await("caught-up", 4)
	s.revokeSpare(second)
	second.awaitNothingPending()
	for _, p := range phones[:3] {
		p.kill()
	}
	second.destroy()

	first = s.serve("first", first.address())
	stolen := s.runPhone("stolen")
	write("stamped", 1, stolen)
	thiefs := first.issue("x", "--role", "operator")
	write("stamped", 1, stolen) // so the phone has had the token
	first.kill()

	third := s.blank("third", first.address())
	third.awaitAnswer("the blank server has heard of the token", thiefs, http.StatusOK)
	run(t, "token", "--data", third.dir, "--list")
	check(t, os.CopyFS(filepath.Join(third.dir, "copied"), os.DirFS(filepath.Join(first.dir, "tokens"))))
	check(t, os.RemoveAll(filepath.Join(third.dir, "tokens")))
	check(t, os.Rename(filepath.Join(third.dir, "copied"), filepath.Join(third.dir, "tokens"))) // as 0.5.0 copied a grant
	for _, p := range phones[:3] {
		s.runPhone(p.name)
	}
	eventually(t, "the revocation is known", func() bool { return strings.Contains(run(t, "status", "--data", third.dir), "revoked") })
	third.issue("lab") // which has the folder's files recorded
	if got := third.answer(thiefs); got != http.StatusUnauthorized {
		t.Errorf("the thief's token gets %d", got)
	}
}

func TestARevokedSpareIsNoProtection(t *testing.T) {
	t.Parallel()
	s, first, second, _ := withSpare(t)
	s.revokeSpare(first)
	eventually(t, "the leader lists no spare, and warns", func() bool { r := first.role(); return len(r.Spares) == 0 && len(r.Warnings) > 0 })
	eventually(t, "the spare says that it is revoked", func() bool { return second.role().Revoked })
}

func TestAReplacementLeavesARevokedServerForPhonesThatItNeverKnew(t *testing.T) {
	t.Parallel()
	s, first, revoked, older := withSpare(t)
	s.revokeSpare(first)
	newer := s.enrol(first, "dee", "eli", "fay")
	write("safe", 1, newer...)
	for _, p := range append(older, newer...) {
		p.kill()
	}
	first.destroy()
	eventually(t, "the revoked server leads", func() bool { return revoked.status().Stamping })
	replacement := s.blank("third", first.address(), "--peer", revoked.url)
	replacement.awaitCopy(3)
	write("stamped", 1, s.runPhone("dee"), s.runPhone("eli"), s.runPhone("fay"))
}

func TestAStandbyInARevokedOnesPlaceIsNotReadyUntilPhonesKnowIt(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	phones := s.enrol(first, "ana", "bo", "cy")
	write("safe", 1, phones...)
	url := s.prepareStandby("old")
	s.revokeSpare(first)
	first.awaitNothingPending()
	for _, p := range phones {
		p.kill()
	}
	run(t, "standby", "--data", s.path("new"), "--kit", s.kit, "--url", url)
	if got := first.standbys(); len(got) != 1 || got[0].State != "pending" {
		t.Errorf("the server lists %+v", got)
	}
}

func TestAStandbyThatIsBeingPreparedRefusesTheAPI(t *testing.T) {
	t.Parallel()
	s, first := newSite(t)
	client := first.client()
	first.kill() // so that the command goes on looking for it
	url := "https://" + lastingAddress(t)
	start(t, "standby", "--data", s.path("box"), "--kit", s.kit, "--url", url)
	eventually(t, "it answers", func() bool {
		response, err := client.Get(url + "/api/v1/charts/patient/P-1")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !bytes.HasPrefix(body, []byte(`{"error":`)) {
			t.Errorf("it answers %s: %s", response.Status, body)
		}
		return true
	})
}

func TestRevokingANameEndsATokenThatWaitsInASparesFolder(t *testing.T) {
	t.Parallel()
	s, first, second, _ := withSpare(t)
	second.kill()
	waiting := second.issue("lab")
	second = s.serve("second", second.address())
	second.awaitCopy(3)
	first.issue("lab")
	run(t, "token", "--data", first.dir, "--revoke", "lab")
	fresh := first.issue("lab")
	first.kill()
	second.await("whole", 3)
	second.awaitAnswer("the token that was made since works", fresh, http.StatusOK)
	if code := second.answer(waiting); code != http.StatusUnauthorized {
		t.Errorf("the token that waited gets %d", code)
	}
}

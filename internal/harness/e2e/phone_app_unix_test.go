//go:build unix

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// copiedLockedSince counts the phones that have woken by themselves and synced after some time.
func (s *server) copiedLockedSince(since time.Time) (phones int) {
	var status struct {
		Phones []struct {
			CopiedLocked time.Time `json:"copied_locked"`
		}
	}
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &status))
	for _, p := range status.Phones {
		if p.CopiedLocked.After(since) {
			phones++
		}
	}
	return phones
}

func TestPocketedPhonesCopyAndRebuildOnTheirTimersAlone(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrolPockets(first, "red", "blue", "green", "white", "black")
	if n := first.copiedLockedSince(time.Time{}); n != 0 {
		t.Errorf("%d phones are said to have copied while locked, and none has been locked", n)
	}
	putAway(phones[1:]...)
	const writes = 20
	for i := range writes {
		phones[0].register(fmt.Sprint("P-", i))
	}
	before := first.await("whole", writes)
	written := time.Now()
	phones[0].tell("screen off")
	onTimers(t, "every phone has copied while locked", func() bool { return first.copiedLockedSince(written) == len(phones) })
	if text := run(t, "status", "--data", first.dir); !strings.Contains(text, "5 of 5 phones") {
		t.Errorf("the status does not count the phones that copied while locked:\n%s", text)
	}

	first.destroy()
	putAway(phones...)
	second := site.blank("second", first.address())
	alarms := map[*pocket]int{}
	for _, p := range phones {
		alarms[p] = read(p, &p.alarms)
	}
	// The periods are counted in wakings, which a slow machine cannot add to: a phone stays awake while it is needed.
	onTimers(t, "the blank server is whole", func() bool {
		late := slices.IndexFunc(phones, func(p *pocket) bool { return read(p, &p.alarms)-alarms[p] <= 2 }) < 0
		whole := second.status().State == "whole"
		if late && !whole {
			t.Fatalf("every phone has woken twice and slept again, and the server is %+v", second.status())
		}
		return whole
	})
	if after := second.await("whole", writes); after.Fingerprint != before.Fingerprint {
		t.Errorf("the history was %s, and is now %s", before.Fingerprint, after.Fingerprint)
	}
	putAway(phones...)
}

func TestWithNoServerAnAuthorStaysAwakeUntilWakingPhonesHoldItsWrite(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrolPockets(first, "red", "blue", "green")
	author, holders := phones[0], phones[1:]
	putAway(holders...)
	first.destroy()
	author.register("P-1")
	author.tell("screen off")
	onTimers(t, "the author sleeps", func() bool { return read(author, &author.asleep) })
	author.kill()
	for _, holder := range holders {
		holder.tell("screen on")
		if n := holder.carried(); n != 1 {
			t.Errorf("the author slept while %s carried %d of its writes", holder.name, n)
		}
	}
	putAway(holders...)
	second := site.blank("second", first.address())
	onTimers(t, "the holders bring the write", func() bool { return second.status().Events == 1 })
}

func TestAPocketedPhoneThatIsRetiredErasesItself(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	site.enrol(first, "blue", "green", "white")
	red := site.enrolPockets(first, "red")[0]
	red.request("PATCH", "/settings", `{"carer":"Amina","sites":{"lifeboat":{"name":"Ridgeback"}}}`, red.withSecret())
	red.register("P-1")
	putAway(red)
	run(t, "retire", "--data", first.dir, "red")
	onTimers(t, "it has erased itself", func() bool { return strings.Contains(red.log.String(), "has erased its records") })
	red.kill()
	if status := site.startPocket("red", shellKey).call("status", "null"); !strings.Contains(status, `"site":""`) {
		t.Errorf("its store still has an identity: %s", status)
	}
	if settings, err := os.ReadFile(site.path("red/app/settings.json")); string(settings) != `{"sites":{},"store":"lifeboat"}` {
		t.Errorf("its settings are %s (%v)", settings, err)
	}
	first.await("whole", 1)
}

func TestTheNativeAppAnswersOnlyWithItsSecretAndOpensOnlyWithItsKey(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	red := site.enrolPockets(first, "red")[0]
	red.register("P-1")
	_, _, cookies := red.request("GET", "/?secret="+read(red, &red.secret), "", http.Header{})
	withCookie := http.Header{"Cookie": {cookies[0].Name + "=" + cookies[0].Value}}
	for _, c := range []struct {
		method, path, body string
		header             http.Header
		want               int
	}{
		{"GET", "/", "", http.Header{}, 403},
		{"GET", "/?secret=wrong", "", http.Header{}, 403},
		{"GET", "/app/main.js", "", withCookie, 200},
		{"GET", "/device", "", withCookie, 403},
		{"GET", "/server/healthz?at=" + first.url, "", withCookie, 403},
		{"GET", "/server/healthz?at=" + first.url, "", red.withSecret(), 200},
		{"POST", "/engine/lifeboat/board", "null", withCookie, 403},
		{"POST", "/engine/lifeboat/board", "null", http.Header{"Authorization": {"Bearer " + cookies[0].Value}}, 403},
		{"POST", "/engine/lifeboat/write", "{", red.withSecret(), 422},
		{"POST", "/engine/lifeboat-site-2/board", "null", red.withSecret(), 422},
		{"PATCH", "/settings", `{"carer":"X"}`, withCookie, 403},
		{"PATCH", "/settings", `{"store":"../first"}`, red.withSecret(), 422},
		{"DELETE", "/engine/lifeboat", "", withCookie, 403},
		{"DELETE", "/engine/lifeboat", "", red.withSecret(), 422}, // it has not retired
	} {
		if code, answer, _ := red.request(c.method, c.path, c.body, c.header); code != c.want {
			t.Errorf("%s %s with %v: got %d %.100s, want %d", c.method, c.path, c.header, code, answer, c.want)
		}
	}
	refused(t, "running already", "phone", "app", "--data", site.path("red"))
	oldSecret := red.withSecret()
	check(t, red.stdin.Close())
	check(t, red.cmd.Wait())

	stolen := site.startPocket("red", strings.Repeat("f", 64))
	if code, answer, _ := stolen.request("POST", "/engine/lifeboat/status", "null", stolen.withSecret()); !strings.Contains(answer, "cannot be read") {
		t.Errorf("with another key, the status is %d %s", code, answer)
	}
	stolen.kill()

	red = site.startPocket("red", shellKey)
	if code, _, _ := red.request("POST", "/engine/lifeboat/board", "null", oldSecret); code != 403 {
		t.Errorf("the last start's secret got %d", code)
	}
	eventually(t, "the board has the patient", func() bool { return strings.Contains(red.call("board", "null"), "Zxqvwy") })
}

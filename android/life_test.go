//go:build linux

package android_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/format/wire"
)

const firstServer, secondServer = "192.168.77.1", "192.168.77.2"

var otherPhones = []string{"bea", "cai"}

// A site has one server at a time, and two command-line phones. They run natively.
type site struct {
	owner   *testing.T // the test that it lasts for
	folder  string
	program string
	running []*exec.Cmd
}

func foundSite(t *testing.T) *site {
	t.Helper()
	s := &site{owner: t, folder: t.TempDir(), program: os.Getenv("LIFEBOAT")}
	s.run(t, "init", "--kit", s.path("kit"), "--name", "Ridgeback")
	s.serve(t, firstServer)
	for _, name := range otherPhones {
		run(t, s.program, "phone", "join", "--data", s.path(name), "--wait", patience.String(), s.run(t, "invite", "--name", name))
		s.runPhone(name)
	}
	return s
}

func (s *site) start(words ...string) {
	s.running = append(s.running, start(s.owner, exec.Command(s.program, words...)))
}

// runPhone keeps a phone off mDNS, so that whatever is found there is the Android phone.
func (s *site) runPhone(name string) {
	s.start("phone", "run", "--data", s.path(name), "--no-mdns", "--server", "https://"+secondServer+":7443")
}

func (s *site) path(name string) string { return filepath.Join(s.folder, name) }

func (s *site) run(t *testing.T, words ...string) string {
	t.Helper()
	return run(t, append(append([]string{s.program}, words...), "--data", s.path("server"))...)
}

func (s *site) serve(t *testing.T, ip string) {
	t.Helper()
	s.start("serve", "--data", s.path("server"), "--kit", s.path("kit"), "--listen", ip+":7443")
	eventually(t, "the server answers", func() bool { return s.status().State != "" })
}

type standing struct {
	State  string
	Events int
}

func (s *site) status() (status standing) {
	text, _ := exec.Command(s.program, "status", "--json", "--data", s.path("server")).Output()
	_ = json.Unmarshal(text, &status) // a server that does not answer has no state
	return status
}

func register(t *testing.T, phone *device, key string) {
	t.Helper()
	body := map[string]any{"name": "Patient " + key, "ward": "A", "admit": true}
	phone.call(t, "write", map[string]any{"type": "patient", "key": key, "kind": "register", "body": body, "form": key})
}

func TestAPhonesLife(t *testing.T) {
	phone := install(t, builtAPK(t))
	phone.joinWiFi(t, firstServer, secondServer)
	site := foundSite(t)
	link := site.run(t, "invite", "--name", "amal", "--ward", "A")
	invitation, err := wire.ParseInvitation(link)
	must(t, err)
	step := func(name string, f func(t *testing.T)) {
		if !t.Run(name, f) {
			t.FailNow()
		}
	}

	step("it starts at boot, and asks for the battery exemption until it has it", func(t *testing.T) {
		phone.boot(t)
		phone.await(t, "notification", "restricted")
		phone.do("unlock", "open")
		phone.await(t, "asked", "android.settings.REQUEST_IGNORE_BATTERY_OPTIMIZATIONS")
		phone.await(t, "notice", "restricted")
		phone.do("exempt", "close", "open")
		phone.await(t, "notification", "copying")
		phone.await(t, "notice", "none")
	})

	step("only its own page reaches the engine, and the web view shows no other", func(t *testing.T) {
		if body, status := phone.post(t, "", "status", nil); status != "401" && status != "403" {
			t.Errorf("with no secret: %s %s", status, body)
		}
		phone.do("follow http://" + phone.page(t).Host + "0/")
		phone.await(t, "link", "refused")
		phone.do("follow http://" + phone.page(t).Host + "/")
		phone.await(t, "link", "followed")
	})

	step("it scans, photographs, prints, and opens and saves files", func(t *testing.T) {
		phone.do("scan")
		phone.await(t, "granted", "android.webkit.resource.VIDEO_CAPTURE")
		phone.do("photograph", "pick", "print", "save red.handover aGFuZA== b3Zlcg==")
		phone.await(t, "photo", "wound")
		phone.await(t, "picked", "referral")
		phone.await(t, "printing", "Lifeboat")
		phone.await(t, "toast", "saved")
		if got := run(t, "cat", phone.path("red.handover")); got != "handover" {
			t.Errorf("the file has %q", got)
		}
	})

	step("it enrols with no certificate, on a Wi-Fi with no internet", func(t *testing.T) {
		eventually(t, "it has joined", func() bool { // a join gives up after a time, and staff then press Join again
			_, status := phone.post(t, phone.page(t).Query().Get("secret"), "join", link)
			return status == "200"
		})
		register(t, phone, "P-1")
		eventually(t, "the server has the write", func() bool { return strings.Contains(site.run(t, "export"), "P-1") })
	})

	step("other phones find it by mDNS, and it answers them and browsers", func(t *testing.T) {
		address := findPhone(t, invitation.Site)
		eventually(t, "it answers a phone", func() bool { return answersPhone(t, address) })
		eventually(t, "it answers a browser", func() bool { return answersBrowser(t, address) })
	})

	step("an engine that is killed is started again", func(t *testing.T) {
		before := phone.page(t).String()
		phone.killEngine(t)
		eventually(t, "there is a new page", func() bool { return phone.page(t).String() != before })
		phone.awaitOnBoard(t, "P-1")
	})

	step("it sleeps in a pocket, and stays awake on a charger", func(t *testing.T) {
		phone.do("close", "lock")
		phone.await(t, "lifeboat:awake", "free")
		phone.do("plug")
		phone.await(t, "multicast", "held")
		phone.do("unplug")
		phone.await(t, "lifeboat:awake", "free")
	})

	step("locked, on its alarm alone, it finds a blank server by mDNS and rebuilds it", func(t *testing.T) {
		before := site.run(t, "export")
		for _, program := range site.running {
			kill(program)
		}
		must(t, os.RemoveAll(site.path("server")))
		site.serve(t, secondServer)
		eventually(t, "the server has the history from this phone alone", func() bool {
			phone.do("ring") // rather than wait five minutes
			return site.status().Events == 1
		})
		for _, name := range otherPhones {
			site.runPhone(name)
		}
		eventually(t, "the server is whole", func() bool {
			phone.do("ring")
			return site.status().State == "whole"
		})
		if after := site.run(t, "export"); after != before {
			t.Errorf("the history was\n%s\nand is now\n%s", before, after)
		}
	})

	step("its records need the Keystore, and outlive a start at which that fails", func(t *testing.T) {
		key, err := os.ReadFile(phone.path("keystore"))
		must(t, err)
		must(t, os.Remove(phone.path("keystore")))
		phone.boot(t)
		phone.await(t, "notification", "no_key")

		must(t, os.WriteFile(phone.path("keystore"), []byte("the key of another phone"), 0o600))
		phone.boot(t)
		phone.do("unlock", "open")
		if body, status := phone.post(t, phone.page(t).Query().Get("secret"), "status", nil); status == "200" || !bytes.Contains(body, []byte("key")) {
			t.Errorf("with another phone's Keystore: %s %s", status, body)
		}

		must(t, os.WriteFile(phone.path("keystore"), key, 0o600))
		phone.boot(t)
		phone.do("unlock", "open")
		phone.awaitOnBoard(t, "P-1")
	})
}

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// awaitKeyOnDisk waits until the server's key has left its disk, or has come back there.
func (s *server) awaitKeyOnDisk(want bool) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("key_on_disk is ", want), func() bool { return s.statusField("role.key_on_disk").Bool() == want })
}

// staysLocked fails unless the server is still locked after the seconds in which it is usually given its key.
func (s *server) staysLocked() {
	s.t.Helper()
	s.awaitLog("Open the app on any enrolled phone")
	if !s.statusField("role.locked").Bool() {
		s.t.Fatalf("%s was given its key", s.dir)
	}
}

func stopAll(phones []*phone) {
	for _, p := range phones {
		p.stop()
	}
}

func TestTheKeyLeavesTheDiskOnlyWhilePhonesCanGiveItBack(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea")
	write("stamped", 1, phones...)
	if said := run(t, "status", "--data", first.dir); !strings.Contains(said, "still on that disk") {
		t.Errorf("with two phones, status says:\n%s", said)
	}
	phones = append(phones, site.enrol(first, "chen")...)
	first.awaitKeyOnDisk(false)
	first.kill()
	again := site.serve("first", first.address())
	write("safe", 1, phones...)

	stopAll(phones)
	for _, p := range phones {
		run(t, "write-off", "phone", "--data", again.dir, p.name)
	}
	again.awaitKeyOnDisk(true)
	again.kill()
	if alone := site.serve("first", first.address()); alone.statusField("role.locked").Bool() {
		t.Error("a site with no phones left needs a person at a restart")
	}
}

func TestWithNoPhoneInReachAServerSaysWhatItWaitsForAndTheKitOpensIt(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	first.awaitKeyOnDisk(false)
	want := first.export()
	stopAll(phones)
	first.kill()
	refused(t, "--kit", "export", "--partial", "--data", first.dir)
	if got := run(t, "export", "--partial", "--data", first.dir, "--kit", site.kit); got != want {
		t.Errorf("with the kit, the stopped server gives %q", got)
	}
	if said := run(t, "verify", "--data", first.dir); !strings.Contains(said, "only the records' checksums") {
		t.Errorf("without the kit, verify says %q", said)
	}

	again := site.serve("first", first.address())
	again.staysLocked()
	if said := run(t, "status", "--data", again.dir); !strings.Contains(said, "waiting for its key") {
		t.Errorf("status says:\n%s", said)
	}
	refused(t, "waiting for its key", "invite", "--data", again.dir, "--name", "dara")
	other, _ := newSite(t)
	refused(t, "wrong kit", "unlock", "--data", again.dir, "--kit", other.kit)
	run(t, "unlock", "--data", again.dir, "--kit", site.kit)
	eventually(t, "it has its records", func() bool { return again.status().Events == 3 })
	again.awaitKeyOnDisk(false)
}

func TestAPhoneThatNeverMetAServerUnlocksIt(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	first.awaitKeyOnDisk(false)
	first.kill()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	dara := site.enrol(second, "dara")
	stopAll(phones)
	second.destroy()
	site.serve("first", first.address()).awaitLog(`by="a phone"`)
	write("stamped", 1, dara...)
}

func TestAServerAndItsMirrorUnlockEachOther(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, "amal", "bea", "chen")
	mirror := site.blank("mirror", anyPort, "--peer", first.url, "--mirror")
	mirror.awaitCopy(3)
	mirror.awaitKeyOnDisk(false)
	stopAll(phones)
	mirror.kill()
	site.serve("mirror", mirror.address(), "--mirror").awaitCopy(3)
	first.kill()
	site.serve("first", first.address()).awaitLog("by=" + mirror.url)
}

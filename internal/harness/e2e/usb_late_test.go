package e2e

import (
	"bytes"
	encoding "encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/durable"
)

func (s *server) unreadOnStick() string {
	var st struct {
		Role struct{ USB struct{ Unread []string } }
	}
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return strings.Join(st.Role.USB.Unread, "; ")
}

func (s *server) ownKey() string {
	var st struct {
		Servers []struct {
			Key  string
			This bool
		}
	}
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	for _, known := range st.Servers {
		if known.This {
			return known.Key
		}
	}
	return ""
}

// siteWithAPrivateCopy has a stick with 15 records in its shared copy, and all 30 in a private one.
func siteWithAPrivateCopy(t *testing.T) (*site, *server, []*phone) {
	site, stolen, phones := newSiteWithStick(t)
	stolen.destroy()
	second := site.blank("second", stolen.address(), "--copy", site.path("stick"))
	second.await("whole", 15)
	site.revokeSpare(second)
	write("safe", 5, phones...)
	second.awaitStick("current", 30)
	return site, second, phones
}

// stickAfterARevocation leaves nothing of such a site but its stick, in the folder "pocket".
func stickAfterARevocation(t *testing.T) *site {
	site, second, phones := siteWithAPrivateCopy(t)
	second.destroy()
	for _, p := range phones {
		p.kill()
	}
	check(t, os.Rename(site.path("stick"), site.path("pocket")))
	return site
}

func TestAStickThatComesLateAfterARevocationIsReadWhole(t *testing.T) {
	t.Parallel()
	site := stickAfterARevocation(t)
	third := site.blank("third", anyPort, "--copy", site.path("stick"))
	third.awaitStick("absent", 0)
	check(t, os.Rename(site.path("pocket"), site.path("stick")))
	third.awaitStick("current", 30)
	if events, unread := third.status().Events, third.unreadOnStick(); events != 30 || unread != "" {
		t.Errorf("it has %d records, and has not read %q", events, unread)
	}
}

func TestAServerWithoutTheKitSaysWhichCopyItCannotRead(t *testing.T) {
	t.Parallel()
	site := stickAfterARevocation(t)
	site.blank("third", anyPort).stop()
	third := site.serve("third", anyPort, "--copy", site.path("stick"))
	third.awaitStick("absent", 0)
	check(t, os.Rename(site.path("pocket"), site.path("stick")))
	third.awaitStick("current", 15)
	if unread := third.unreadOnStick(); !strings.Contains(unread, "--kit") {
		t.Errorf("it has not read %q", unread)
	}
	eventually(t, "it warns", func() bool { return strings.Contains(strings.Join(third.role().Warnings, " "), "delete nothing") })
	third.stop()

	third = site.blank("third", anyPort, "--copy", site.path("stick"))
	third.awaitStick("current", 30)
	third.stop()
	third = site.serve("third", anyPort, "--copy", site.path("stick"))
	third.awaitStick("current", 30)
	if unread := third.unreadOnStick(); unread != "" {
		t.Errorf("with every record back, it says %q", unread)
	}
}

func TestALateStickThatCannotBeWrittenIsStillRead(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	first.destroy()
	for _, p := range phones {
		p.kill()
	}
	check(t, os.Rename(site.path("stick"), site.path("pocket")))
	copies, err := filepath.Glob(site.path("pocket/lifeboat-copy-*"))
	check(t, err)
	lock := flock.New(filepath.Join(copies[0], durable.LockName)) // which keeps even root from writing
	check(t, lock.Lock())
	defer lock.Close()

	second := site.blank("second", anyPort, "--copy", site.path("stick"))
	second.awaitStick("absent", 0)
	check(t, os.Rename(site.path("pocket"), site.path("stick")))
	second.awaitStick("failing", 0)
	eventually(t, "the records are back", func() bool { return second.status().Events == 15 })
}

func TestRevokingALostServerLeavesItsLockedCopyUnread(t *testing.T) {
	t.Parallel()
	site, lost, phones := siteWithAPrivateCopy(t)
	key := lost.ownKey()
	for _, p := range phones {
		p.stop()
		site.copyFolder(p.name, p.name+" before")
	}
	site.blank("third", anyPort).stop()
	for i, p := range phones {
		phones[i] = site.runPhone(p.name)
	}
	write("safe", 1, phones...)
	lost.awaitStick("current", 33)
	lost.destroy()
	for _, p := range phones {
		p.kill()
		site.runPhone(p.name + " before")
	}

	third := site.serve("third", lost.address(), "--copy", site.path("stick"))
	third.awaitStick("current", 30)
	run(t, "revoke", "server", "--data", third.dir, "--kit", site.kit, key)
	third.awaitStickAsOfNow()
	if unread := third.unreadOnStick(); !strings.Contains(unread, "--kit") {
		t.Errorf("it has not read %q", unread)
	}
}

// stickAheadOfAPhone leaves a private copy with one more record than the folder "amal before" has. That phone knows the record's
// term, and the copy has no later one to vouch for it. A server that pauses meanwhile spoils that, so another site is made.
func stickAheadOfAPhone(t *testing.T) (_ *site, lost *server, last event.Position) {
	for {
		site, lost, phones := siteWithAPrivateCopy(t)
		logged := len(lost.stderr.String())
		phones[0].stop()
		site.copyFolder("amal", "amal before")
		amal := site.runPhone("amal")
		write("safe", 1, amal)
		lost.awaitStick("current", 31)
		lost.destroy()
		for _, p := range append(phones[1:], amal) {
			p.kill()
		}
		known, last := positionOf(t, phones[0].told("safe")[phones[0].lines].Position), positionOf(t, amal.told("safe")[1].Position)
		if known.Term == last.Term && !strings.Contains(lost.stderr.String()[logged:], "has stood still") {
			return site, lost, last
		}
	}
}

func TestADamagedPrivateCopyIsReadAgainOncePhonesBringItsRoster(t *testing.T) {
	t.Parallel()
	site, lost, last := stickAheadOfAPhone(t)
	opening := append(encoding.BigEndian.AppendUint64([]byte("t"), uint64(last.Term)), 0, 0, 0, 0) // the key of its term's first piece
	eachFile(t, site.path("stick"), func(path string, data []byte) {
		if at := bytes.LastIndex(data, opening); at >= 0 && strings.HasSuffix(path, ".v1") {
			data[at+60] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
		}
	})

	third := site.blank("third", lost.address(), "--copy", site.path("stick"))
	eventually(t, "it says what it cannot check", func() bool { return strings.Contains(third.unreadOnStick(), "cannot check") })
	site.runPhone("amal before")
	eventually(t, "all is back", func() bool { return third.status().Events == 31 && third.unreadOnStick() == "" })
}

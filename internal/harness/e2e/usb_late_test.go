package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"lifeboat/internal/storage/durable"
)

func (s *server) unreadOnStick() string {
	var st struct {
		Role struct{ USB struct{ Unread []string } }
	}
	check(s.t, json.Unmarshal([]byte(run(s.t, "status", "--data", s.dir, "--json")), &st))
	return strings.Join(st.Role.USB.Unread, "; ")
}

// stickAfterARevocation leaves nothing of a site but a stick in the folder "pocket": 15 records in its shared copy, and
// all 30 in a private one.
func stickAfterARevocation(t *testing.T) *site {
	site, stolen, phones := newSiteWithStick(t)
	stolen.destroy()
	second := site.blank("second", stolen.address(), "--copy", site.path("stick"))
	second.await("whole", 15)
	site.revokeSpare(second)
	write("safe", 5, phones...)
	second.awaitStick("current", 30)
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

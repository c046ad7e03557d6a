package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/storage/kit"
)

// awaitBarred waits until the server's disk is locked against so many phones.
func (s *server) awaitBarred(phones int64) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("%s bars %d phones", s.dir, phones), func() bool { return s.statusField("role.barred_phones").Int() == phones })
}

// opensNothing fails if a phone's secrets open any of some servers' folders.
func (s *site) opensNothing(phone string, servers ...string) {
	s.t.Helper()
	for _, server := range servers {
		if err := s.openWithPhone(server, phone); !errors.Is(err, kit.ErrWrongKey) {
			s.t.Errorf("opening %s with %s gave %v", server, phone, err)
		}
	}
}

func TestARevokedPhoneThatStaysOfflineUnlocksNoServer(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "night", "stolen")
	write("safe", 1, phones...)
	first.awaitKeyOnDisk(false)
	stopAll(phones[3:])
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	first.awaitBarred(1)
	stopAll(phones[:3])
	first.stop()
	first = site.serve("first", first.address())
	site.runPhone("stolen")
	first.awaitLog("given a wrong key")
	first.staysLocked()
	write("stamped", 1, site.runPhone("night")) // which has heard nothing of the revocation
}

func TestEveryKindOfServerIsLockedAgainstARevokedPhoneAndNoOther(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t, newlyFounded)
	mirror := l.blank("mirror", anyPort, "--peer", l.first.url, "--mirror")
	mirror.awaitKeyOnDisk(false)
	l.phones[4].stop()
	run(t, "revoke", "phone", "--data", l.first.dir, "eli")
	warns := func() bool {
		return strings.Contains(l.first.statusField("role.warnings").Raw, "can still unlock the standby")
	}
	eventually(t, "it warns of the standby", warns)
	for _, other := range []*server{l.spare, mirror} {
		other.awaitBarred(1)
		other.kill()
	}
	standby := l.switchOn("standby")
	eventually(t, "the warning ends", func() bool { return !warns() })
	standby.kill()
	l.first.awaitBarred(1)
	l.first.kill()

	second := l.blank("second", l.first.address())
	second.await("whole", 1)
	second.awaitBarred(1)
	l.enrol(second, "newcomer")[0].stop()
	l.changeKit(second, l.phones[:3]...) // its disk yields to the old kit's secrets, since the newcomer is away
	second.kill()
	for _, name := range []string{"first", "spare", "mirror", "standby", "second"} {
		l.opensNothing("eli", name)
		check(t, l.openWithPhone(name, "newcomer"))
		l.identityOf(name) // with the kit
	}
}

func TestAShiftThatIsYetToBeUpgradedStillUnlocksAServerAfterARevocation(t *testing.T) {
	t.Parallel()
	upgraded.begin(t)
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen", "night", "stolen")
	write("safe", 1, phones...)
	stopAll(phones[3:])
	run(t, "revoke", "phone", "--data", first.dir, "stolen")
	first = upgraded.end(site, first, phones[:3])
	write("safe", 1, phones[:3]...)
	first.destroy()
	second := site.blank("second", first.address())
	second.awaitKeyOnDisk(false)
	eventually(t, "it warns", func() bool {
		return strings.Contains(second.statusField("role.warnings").Raw, "can still unlock this server")
	})
	check(t, site.openWithPhone("second", "night"))

	site.runPhone("night")
	second.awaitBarred(1)
	site.opensNothing("stolen", "second")
	// The server may bar as soon as it has met the phone, which is sent its new keys in the same handshake.
	eventually(t, "the night's phone has stored those", func() bool { return site.openWithPhone("second", "night") == nil })
}

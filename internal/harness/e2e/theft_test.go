package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	engine "lifeboat/internal/core/phone"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// These tests play each row of the table of thefts in docs/encryption.md.

const (
	secretNote    = "assaulted at the checkpoint"
	secretPatient = "WRIST-90210"
	secretCarer   = "nurse-zawadi"
)

// A looted site has a server with a USB copy, a spare, a standby and five phones, and one note that must stay secret.
type looted struct {
	*site
	first, spare *server
	phones       []*phone
}

func newLootedSite(t *testing.T) looted {
	site, first := newSite(t)
	first.stop()
	check(t, os.Mkdir(site.path("stick"), 0o700))
	l := looted{site: site, first: site.serve("first", first.address(), "--copy", site.path("stick"))}
	l.phones = site.enrol(l.first, secretCarer, "bea", "chen")
	l.phones[0].writeSecret()
	awaitAll("safe", l.phones...)
	l.phones = append(l.phones, site.enrol(l.first, "dara", "eli")...)
	l.first.awaitStick("current", 1)
	l.spare = site.blank("spare", anyPort, "--peer", l.first.url)
	l.spare.awaitCopy(1)
	l.spare.awaitKeyOnDisk(false)
	site.prepareStandby("standby")
	return l
}

func (p *phone) writeSecret() {
	p.input(fmt.Sprintf(`{"type":"patient","key":%q,"kind":"note","body":{"text":%q}}`, secretPatient, secretNote))
}

// showsNothing fails if the bytes or the name of any file in a folder have the note, its patient or its author, or any key that
// would open them.
func (s *site) showsNothing(name string, keys ...[]byte) {
	s.t.Helper()
	secrets := append([][]byte{[]byte(secretNote), []byte(secretPatient), []byte(secretCarer)}, keys...)
	check(s.t, filepath.WalkDir(s.path(name), func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // a folder has only its name
		for _, secret := range secrets {
			if bytes.Contains(append(data, strings.TrimPrefix(path, s.path(name))...), secret) {
				s.t.Errorf("%s shows %q", path, secret)
			}
		}
		return err
	}))
}

// identityOf is a server's whole identity, as the kit opens it.
func (s *site) identityOf(name string) *kit.Identity {
	k, err := kit.Load(s.kit)
	check(s.t, err)
	id, err := folder.UnlockIdentity(s.path(name), folder.KeyFromKit(k))
	check(s.t, err)
	return id
}

// breakOpen puts a stopped server's key on its disk, as a thief could who had a phone too, or took the server while it ran.
func (s *site) breakOpen(name string) {
	check(s.t, s.identityOf(name).Save(filepath.Join(s.path(name), "identity")))
}

// keysOf is every key of a server's that opens or signs records.
func (s *site) keysOf(name string) [][]byte {
	id := s.identityOf(name)
	disk, directory, unlock := id.DiskKey(), id.DirectoryKey(), id.UnlockKey()
	return [][]byte{id.CopyKey[:], id.Server.Secret[:32], id.HandoverKey().Bytes(), disk[:], directory[:], unlock[:]}
}

// readsNote reports whether a command prints the note.
func readsNote(args ...string) bool {
	stdout, _, _ := try(args...)
	return strings.Contains(stdout, secretNote)
}

func (s *site) revokeServer(at *server, name string) {
	run(s.t, "revoke", "server", "--data", at.dir, "--kit", s.kit, fmt.Sprintf("%x", s.identityOf(name).Server.Cert.Key))
}

func TestAStolenServerSpareOrStandbyGivesNothing(t *testing.T) {
	t.Parallel()
	for _, stolen := range []string{"first", "spare", "standby"} {
		t.Run(stolen, func(t *testing.T) {
			t.Parallel()
			l := newLootedSite(t)
			l.spare.kill()
			l.first.kill()
			secret := l.identityOf(stolen).Dealer().Secret
			l.showsNothing(stolen, append(l.keysOf(stolen), secret[:])...)
			refused(t, "--kit", "export", "--partial", "--data", l.path(stolen))
			l.copyFolder("stick", "found")
			away := l.serve(stolen, anyPort, "--copy", l.path("found"))
			away.staysLocked()
			refused(t, "waiting for its key", "export", "--partial", "--data", away.dir)
			away.kill()

			// Until it is revoked, it is a server like any other to a phone in reach.
			back := l.serve(stolen, l.first.address())
			back.awaitLog("the disk is unlocked")
			back.kill()

			replacement := l.blank("replacement", l.first.address())
			replacement.await("whole", 1)
			l.revokeServer(replacement, stolen)
			write("safe", 1, l.phones...)
			beside := l.serve(stolen, anyPort, "--peer", replacement.url)
			beside.awaitLog("asks for its key has been revoked")
			beside.staysLocked()
			beside.kill()
			replacement.kill()
			back = l.serve(stolen, l.first.address())
			l.phones[0].awaitLog("that server has been revoked")
			back.staysLocked()
		})
	}
}

func TestAStolenStickGivesNothingUnlessTheKitIsStolenToo(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t)
	stopAll(l.phones)
	l.spare.kill()
	l.first.kill()
	l.showsNothing("stick", l.keysOf("first")...)
	l.showsNothing("kit")
	if alone := l.blank("alone", anyPort); readsNote("export", "--partial", "--data", alone.dir) {
		t.Error("the kit alone gave the note")
	}
	if !readsNote("export", "--partial", "--data", l.first.dir, "--kit", l.kit) {
		t.Error("the kit did not open the server")
	}
	withStick := l.blank("with-stick", anyPort, "--copy", l.path("stick"))
	eventually(t, "the kit opens the stick", func() bool { return readsNote("export", "--partial", "--data", withStick.dir) })
}

func TestAStolenPhoneGivesWhatItHoldsAndOpensAStolenServer(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t)
	l.phones[1].stop()
	l.copyFolder("bea", "kept-offline")
	l.showsNothing("bea", l.keysOf("first")...)
	if !readsNote("phone", "export", "--partial", l.path("bea")) {
		t.Fatal("a command-line phone's folder has its key, and should give what it holds")
	}
	run(t, "revoke", "phone", "--data", l.first.dir, "bea")
	l.runPhone("bea")
	eventually(t, "the revoked phone has erased the note", func() bool { return !readsNote("phone", "export", "--partial", l.path("bea")) })
	if !readsNote("phone", "export", "--partial", l.path("kept-offline")) {
		t.Error("a revocation cannot reach a phone that stays away")
	}

	l.first.kill()
	check(t, l.openWithPhone("first", "kept-offline"))
	if err := l.openWithPhone("first", "bea"); !errors.Is(err, kit.ErrWrongKey) {
		t.Errorf("with a phone that has erased itself, opening the server gave %v", err)
	}
}

// openWithPhone opens a stopped server's folder with the secret in a phone's.
func (s *site) openWithPhone(server, phone string) error {
	st, err := folder.ReadStore(s.path(phone), nil)
	check(s.t, err)
	defer st.Close()
	opened, err := folder.ReadServer(s.path(server), func(id trust.Server) (unlock.Key, error) {
		return engine.KeysOf(st).Secret.KeyOf(id.Cert.Key), nil
	})
	if err != nil {
		return err
	}
	return opened.Close()
}

func TestAStolenHubGivesWhatItCarries(t *testing.T) {
	t.Parallel()
	site, first, phones := team(t, secretCarer, "bea", "chen")
	first.kill()
	phones[0].writeSecret()
	eventually(t, "the note is copied", func() bool { return phones[0].told("copied")[phones[0].lines].ID != "" })
	phones[1].stop()
	site.showsNothing("bea", site.keysOf("first")...)
	if !readsNote("phone", "export", "--partial", site.path("bea")) {
		t.Fatal("a hub's folder has its key, and should give the day's writes that it carries")
	}
	again := site.serve("first", first.address())
	awaitAll("stamped", phones[0])
	run(t, "phone", "join", "--data", site.path("dara"), strings.TrimSpace(run(t, "invite", "--data", again.dir, "--name", "dara", "--override")))
	site.runPhone("dara")
	awaitAll("safe", phones[0])
	run(t, "revoke", "phone", "--data", again.dir, "bea")
	site.runPhone("bea")
	eventually(t, "the revoked hub has erased the note", func() bool { return !readsNote("phone", "export", "--partial", site.path("bea")) })
}

// rescueFile saves the file that the app would, from a stopped phone's folder.
func (s *site) rescueFile(name string) string {
	st, err := folder.ReadStore(s.path(name), nil)
	check(s.t, err)
	defer st.Close()
	p, err := engine.Open(st, engine.Config{})
	check(s.t, err)
	file, err := bundle.RescueFile(p, rand.Reader)
	check(s.t, errors.Join(err, os.WriteFile(s.path(name+".rescue"), file, 0o600)))
	return s.path(name + ".rescue")
}

func TestARescueFileTakesTheKitOrSeveralPhones(t *testing.T) {
	t.Parallel()
	l := newLootedSite(t)
	write("safe", 1, l.phones...)
	stopAll(l.phones)
	bea, chen, dara := l.rescueFile("bea"), l.rescueFile("chen"), l.rescueFile("dara")
	l.showsNothing("bea.rescue")
	refused(t, "takes 3 of the site's phones to open, where you gave 1", "phone", "export", "--partial", bea, bea, bea)
	refused(t, "where you gave 2", "phone", "export", "--partial", bea, chen)
	other, _ := newSite(t)
	refused(t, "not from the site of that kit", "phone", "export", "--partial", "--kit", other.kit, bea)
	for _, consent := range [][]string{{chen, dara}, {chen, l.path("eli")}, {"--kit", l.kit}} {
		if !readsNote(append([]string{"phone", "export", "--partial", bea}, consent...)...) {
			t.Errorf("%q did not open the file", consent)
		}
	}
}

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

func newLootedSite(t *testing.T, past past) looted {
	past.begin(t)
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
	if past != newlyFounded {
		l.goThrough(past)
	}
	return l
}

// goThrough follows the guide to an upgrade, or to a change of kit.
func (l *looted) goThrough(past past) {
	l.spare.stop()
	l.first = past.end(l.site, l.first, l.phones, "--copy", l.path("stick"))
	l.first.awaitStick("current", 1)
	spare := []string{"--peer", l.first.url}
	if past == kitChanged {
		spare = append(spare, "--kit", l.kit)
		l.prepareStandby("standby")
	} else {
		standby := l.switchOn("standby")
		standby.awaitLog("This standby is ready")
		standby.stop()
	}
	l.spare = l.serve("spare", l.spare.address(), spare...)
	l.spare.awaitCopy(1)
	l.spare.awaitOldKitShutOut()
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
	return [][]byte{id.CopyKey[:], id.Server.Secret[:32], id.HandoverKey().Bytes(), disk[:], directory[:], unlock.OfGroup(0), unlock.OfGroup(32)}
}

// readsNote reports whether a command prints the note.
func readsNote(args ...string) bool {
	stdout, _, _ := try(args...)
	return strings.Contains(stdout, secretNote)
}

func (s *site) revokeServer(at *server, name string) {
	run(s.t, "revoke", "server", "--data", at.dir, "--kit", s.kit, fmt.Sprintf("%x", s.identityOf(name).Server.Cert.Key))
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

// keyFromPhone works out servers' keys from the secret in a phone's folder.
func (s *site) keyFromPhone(phone string) folder.KeySource {
	st, err := folder.ReadStore(s.path(phone), nil)
	check(s.t, err)
	defer st.Close()
	secrets := engine.KeysOf(st).Secrets()
	return func(id trust.Server) (unlock.Key, error) { return secrets.KeyOf(id.Cert.Key), nil }
}

// openWithPhone opens a stopped server's folder with the secret in a phone's.
func (s *site) openWithPhone(server, phone string) error {
	opened, err := folder.ReadServer(s.path(server), s.keyFromPhone(phone))
	if err != nil {
		return err
	}
	return opened.Close()
}

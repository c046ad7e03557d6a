package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"os"
	"testing"

	"lifeboat/internal/storage/kit"
)

func TestTheKitsRootSecretIsInNoServersFolder(t *testing.T) {
	t.Parallel()
	site, first := newSite(t) // with no phones, so that its own key is still readable
	first.stop()
	second := site.blank("second", anyPort)
	second.stop()
	k, err := kit.Load(site.kit)
	check(t, err)
	root := k.Root()
	forms := [][]byte{bytes.Split(k.Marshal(), []byte("\n"))[1]}
	for _, secret := range [][]byte{k.Seed[:30], root[:30]} {
		forms = append(forms, secret, hex.AppendEncode(nil, secret), base64.StdEncoding.AppendEncode(nil, secret))
	}
	for _, dir := range []string{first.dir, second.dir} {
		files := readFolder(os.DirFS(dir))
		if files["identity"] == nil {
			t.Fatalf("%s has no identity", dir)
		}
		for name, file := range files {
			for _, form := range forms {
				if bytes.Contains(file.Data, form) {
					t.Errorf("%s in %s has the root secret", name, dir)
				}
			}
		}
	}
}

func TestAReplacementListsEarlierServersAndRefusesARevokedOnesCheckpoint(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	write("safe", 1, site.enrol(first, "amal", "bea", "chen")...)
	file := site.path("checkpoint")
	eventually(t, "there is a checkpoint", func() bool {
		text, _, err := try("checkpoint", "--data", first.dir)
		check(t, os.WriteFile(file, []byte(text), 0o600))
		return err == nil
	})
	first.destroy()
	second := site.blank("second", first.address())
	second.await("whole", 3)
	run(t, "verify", "--data", second.dir, "--checkpoint", file)
	site.revokeSpare(second)
	eventually(t, "phones hold the revocation", func() bool { return second.statusField("pending.#").Int() == 0 })
	if stdout, stderr, err := try("verify", "--data", second.dir, "--checkpoint", file); err == nil || !bytes.Contains([]byte(stderr), []byte("revoked")) {
		t.Errorf("verify gave %v: %s%s", err, stdout, stderr)
	}

	second.destroy()
	third := site.blank("third", first.address())
	third.await("whole", 3)
	if got := third.statusField("servers.#.new").Raw; got != "[false,false,false]" {
		t.Errorf("the servers are %s", third.statusField("servers"))
	}
}

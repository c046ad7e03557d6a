//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

func TestPhoneRunErasesWhatTheAppHasLeftInItsFolder(t *testing.T) {
	t.Parallel()
	site, server := newSite(t)
	site.enrol(server, "amal", "bea", "chen")
	for name, act := range map[string][]string{
		"leaver": {"retire", "leaver"}, "stolen": {"revoke", "phone", "stolen"}, "driver": {"role", "driver", "holder"},
	} {
		dir := site.path(name)
		run(t, "phone", "join", "--data", dir, server.invite(name))
		charts, err := folder.OpenPhone(folder.ChartsOf(dir), diskstore.Options{})
		check(t, err)
		charts.Put("P-1", []byte("allergic to latex"))
		check(t, charts.Close())
		check(t, os.Mkdir(filepath.Join(dir, "app"), 0o700))
		settings := site.save(name+"/app/settings.json", `{"carer":"Amina"}`)

		phone := site.runPhone(name)
		phone.awaitLog("msg=connected")
		if !folder.IsPhone(folder.ChartsOf(dir)) {
			t.Errorf("%s has lost its charts while it may show them", name)
		}
		run(t, append(act, "--data", server.dir)...)
		eventually(t, name+" has no charts", func() bool { return !folder.IsPhone(folder.ChartsOf(dir)) })
		if name == "leaver" {
			phone.awaitLog("has erased itself")
			if left, err := os.ReadFile(settings); err != nil || strings.Contains(string(left), "Amina") {
				t.Errorf("its settings are %s (%v)", left, err)
			}
		}
	}
}

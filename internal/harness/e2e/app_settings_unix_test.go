//go:build unix

package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestDamagedSettingsNeitherStopTheAppNorUnlockIt(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	red := site.enrolPockets(first, "red")[0]
	red.request("PATCH", "/settings", `{"pin":{"hash":"ours"}}`, red.withSecret())
	first.stop()
	red.register("P-1")
	restartWithDamaged := func(want string, files ...string) {
		red.kill()
		for _, file := range files {
			check(t, os.WriteFile(site.path("red/app/"+file), make([]byte, 8), 0o600))
		}
		red = site.startPocket("red", shellKey)
		if _, device, _ := red.request("GET", "/device", "", red.withSecret()); !strings.Contains(device, want) {
			t.Errorf("with %s damaged, the screens are given %s", files, device)
		}
	}
	restartWithDamaged(`"hash":"ours"`, "settings.json")
	restartWithDamaged(`"hash":""`, "settings.json", "settings-copy.json")
	second := site.blank("second", first.address())
	red.tell("screen on")
	onTimers(t, "its write arrives", func() bool { return second.status().Events == 1 })
}

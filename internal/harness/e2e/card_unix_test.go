//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lifeboat/internal/host/usbcopy"
)

func TestTheCardOnTheStickWorksWordForWord(t *testing.T) {
	t.Parallel()
	site, first, phones := newSiteWithStick(t)
	program := filepath.Join(site.path("stick"), usbcopy.ProgramName())
	eventually(t, "the stick has the program", func() bool { return os.Chmod(program, 0o600) == nil })
	first.awaitStick("current", 15)
	first.destroy()
	for _, p := range phones {
		p.kill()
	}
	check(t, os.Chmod(program, 0o600)) // as a FAT stick shows it
	card, err := os.ReadFile(filepath.Join(site.path("stick"), usbcopy.CardName))
	check(t, err)
	var typed []string
	for line := range strings.Lines(string(card)) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "install ") || strings.HasPrefix(line, "~/lifeboat-program serve") {
			typed = append(typed, line)
		}
	}
	// The test takes a free port, gives the kit in place of the browser, and must be able to end the process.
	script := strings.NewReplacer(":7443", anyPort+" --kit "+site.kit, "~/lifeboat-program serve", "exec ~/lifeboat-program serve").
		Replace(strings.Join(typed, "\n"))
	shell := exec.Command("sh", "-ec", script)
	shell.Dir = site.path("stick")
	shell.Env = append(os.Environ(), "HOME="+site.root)
	replacement := &server{process: launch(t, shell), dir: site.path("lifeboat-data")}
	replacement.awaitLog("msg=listening")
	eventually(t, "the history is back", func() bool { return replacement.status().Events == 15 })
}

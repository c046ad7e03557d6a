package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// setting is the first group that a pattern matches in one of the files that a release ships.
func setting(t *testing.T, file, pattern string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", "..", "deploy", file))
	check(t, err)
	found := regexp.MustCompile("(?m)" + pattern).FindSubmatch(text)
	if found == nil {
		t.Fatalf("%s has nothing like %s", file, pattern)
	}
	return string(found[1])
}

// No systemd runs here. The unit's own command is run, with its folders moved under the test's.
func TestTheUnitKeepsACopyWhereTheRuleMountsTheStick(t *testing.T) {
	t.Parallel()
	const unit, rule = "lifeboat.service", "99-lifeboat-stick.rules"
	if rule < "60-persistent-storage.rules" || setting(t, unit, `cp (\S+) /etc/udev`) != rule {
		t.Error("the rule is not installed, or runs before udev has read the stick's name")
	}
	copyDir := setting(t, unit, `^Environment=COPY=(\S+)`)
	mount := setting(t, rule, `\$devnode ([^\s;]+)`)
	if filepath.Dir(copyDir) != mount || setting(t, rule, `--owner=(\S+)`) != setting(t, unit, `^User=(\S+)`) {
		t.Errorf("the copy goes to %s, which is not on the stick at %s, or not the service's to write", copyDir, mount)
	}
	setting(t, unit, `^ReadWritePaths=.*-(`+filepath.Dir(mount)+`)\b`)

	site, first := newSite(t)
	write("safe", 1, site.enrol(first, "amal", "bea", "chen")...)
	first.stop()
	command := strings.NewReplacer("/var/lib/lifeboat", first.dir, ":7443", first.address(), "${COPY}", site.path(copyDir)).
		Replace(setting(t, unit, `^ExecStart=\S+ (.*)`))
	first.process = start(t, strings.Fields(command)...)
	eventually(t, "the server listens", func() bool { return first.stdout.String() != "" })
	first.awaitStick("absent", 0)
	check(t, os.MkdirAll(site.path(copyDir), 0o700))
	first.awaitStick("current", 3)
}
